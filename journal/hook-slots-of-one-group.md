# One group's hung hook took all hook processes

**Found by** two independent models' checks, of signers and of progress.

**Symptom.** With four coordinators, a group whose hook hung stalled every other group for `timeout_ms`.

**Cause.** The limit applied to each pair of coordinator and group, so one group took 11 + 4 + 1 of 16 processes.

**Fix.** The limit counts a group over all coordinators. Each coordinator may still start one process of it, or one coordinator's replays could
block the others. The last free slot goes only to a group that runs none and whose last query gave a verdict.

**Limit.** Three or more groups that begin to hang together can fill all slots until their first timeout.

**Test.** `groups_whose_hook_hangs_leave_a_slot_through_any_number_of_coordinators`.
