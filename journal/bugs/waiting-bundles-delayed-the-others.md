# A bundle that the leader could not commit delayed the return of all others

**Found by** an independent model's check of restores, as a regression of [the check of enrollments](exclusion-without-enrollment.md).

**Symptom.** After a restore, 40 bundles waited for a lost enrollment. Exclusions in four other groups were still missing after 90 s, and by the code for up to 32 minutes.

**Cause.** A signer returned one bundle at a time, and doubled its timeout to 60 s after each unanswered one. All signers used the same order.

**Fix.** The timeout follows a whole pass over the bundles. Within a pass they are 100 ms apart, or a second for each 256 KiB, and a commit still starts the next at once. Each signer starts its pass at another id.

**Rejected.** An answer for a waiting bundle: it needs a new message, and a leader that drops a bundle for another cause would still delay the rest.

**Cost.** A waiting bundle is sent and verified about once a minute for each member, where a signer sent one bundle a minute in all. Those checks take at most half of the leader's budget from transcripts.

Large bundles [have a queue of their own](large-bundles-delay-bans.md).

**Test.** `unanswered_bundles_delay_no_other_and_are_repeated_with_a_backoff`.
