# A coordinator dropped invalid shares unchecked

Found by an independent model's check of blame, and by its attempts to reproduce the journal's open suspicions. It showed in four ways:

- Two cheaters in 4,000 groups escaped about a sixth of their exclusions, because their checks waited over 10 s for the budget.
- After a partition or a pause of 12 s of an honest coordinator, a cheater stayed in a third or more of its groups.
- A member that sent each invalid share 12 s late was never excluded.
- By reading, and then in a test: a proof was dropped while 256 MiB of others waited for the leader.

The cause was one timer. An attempt ended 10 s after its timeouts, whatever it still held, and the memory bound evicted in the same way.

Now an attempt that has unchecked shares has no timer. The 10 s only free the capacity that an unanswered package holds. The package then moves to a
second table that the scheduler never reads, and stays until its signer replies or its link ends. Memory is bounded without losing anything that arrived:

| option | verdict |
| --- | --- |
| A longer timer | The cheater chooses its delay. |
| Evict the oldest unanswered package | An accomplice that withholds large shares could push out the cheater's package. |
| Close the link of the signer with the most unanswered bytes | Chosen. A signer drops its rounds with its link, so no share is outstanding. |
| Stop all attempts while the checks exceed the bound | One group of forgers would stop the others (P9). |
| Stop only the groups that hold more than an equal part | Chosen, for checks and proofs together. |

Without the timer, strict priority could starve the background checks forever, so each lower urgency gets one check in 16.

Cost: up to 256 MiB more for unanswered packages, and about 512 MiB for checks and proofs, as counted at 16 KiB a round. A signer that leaves 16,000 small or 32 of
the largest packages unanswered has to reconnect. `dropped_share_checks` now counts expired packages whose link ended.

The tests are in `crates/coordinator/src/tests/retention.rs`, with `endless_urgent_checks_starve_no_other`. All but the one for the new bound on checks failed before the fix.
