# Large bundles that the leader cannot commit delay the return of bans

**Found by** an independent model's check of blame, as a gap in [the pacing of returned bundles](waiting-bundles-delayed-the-others.md). It is open.

**Symptom.** After a restore, 30 bundles of 2 MB waited for a lost enrollment. A ban was still missing from the registry after 100 s. In a second run, the ban and two other groups' exclusions were missing after 30 s.
With the enrollment available, all had returned after 9 s.

**Cause.** A signer returns bans and exclusions from one queue, in the order of their evidence ids. `schedule_next_return` follows an unanswered bundle with one second for each 256 KiB: 7.6 s for 2 MB, and 32 s for 8 MiB.
Only the signers' different starting indexes shorten the wait. Each bundle stays stored, and is returned in its turn.

**Proposed fix, not tried.** Apply the byte rate only between large bundles, in a queue of their own, and keep bans and small bundles 100 ms apart.
A restarted signer knows only the ids of its bundles, so it must move a bundle to that queue when it first loads it. Each queue needs its own pass and backoff.

**Test.** `known_issue_large_unanswered_bundle_delays_a_small_one`.
