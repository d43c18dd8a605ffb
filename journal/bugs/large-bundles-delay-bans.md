# Large bundles that the leader could not commit delayed the return of bans

**Found by** an independent model's check of blame, as a gap in [the pacing of returned bundles](waiting-bundles-delayed-the-others.md).

**Symptom.** After a restore, 30 bundles of 2 MB waited for a lost enrollment. A ban was still missing from the registry after 100 s. In a second run, the ban and two other groups' exclusions were missing after 30 s.
With the enrollment available, all had returned after 9 s.

**Cause.** A signer returned bans and exclusions from one queue, in the order of their evidence ids. An unanswered bundle was followed by one second for each 256 KiB: 7.6 s for 2 MB, and 32 s for 8 MiB.

**Fix.** Bundles whose message is over 16 KiB have a queue of their own, with its own pass and backoff. Bans and small bundles stay 100 ms apart.
A restarted signer knows only the ids of its bundles, so it moves a large one to that queue when it first loads it, and remembers that.

**Cost.** After a restart, each unlisted large bundle is read once more, and takes one turn of 100 ms among the small ones. Large bundles still wait for each other, since they share the byte rate.

**Test.** `large_unanswered_bundles_are_paced_and_delay_no_small_one`.
