# One group's hung hook took all hook processes

**Found by** two independent models' checks, of signers and of progress.

**Symptom.** With four coordinators, a group whose hook hung stalled every other group for `timeout_ms`.

**Cause.** The limit applied to each pair of coordinator and group, so one group took 11 + 4 + 1 of 16 processes.

**Fix.** The limit counts a group over all coordinators. Each coordinator may still start one process of it, or one coordinator's replays could
block the others. The last free slot goes only to a group that runs none and whose last query gave a verdict.

Three or more groups that began to hang together still filled all slots until their first timeout, and any reserve is filled by a few more. So a group that runs no process, and has not failed,
preempts one after a tenth to a fifth of `timeout_ms`: the newest of the group that runs the most. That query waits again, and is not declined. A coordinator takes a slot only from itself or from one
that has at least two more, so its replays cannot reduce another's share.

On real processes, with six hanging groups, four coordinators and a `timeout_ms` of 10,000, a seventh group's slowest request took 1.6 s, down from 8.5 s.

**Cost.** A slow review that would have succeeded can be killed and repeated. A group's only process is never killed, so each group makes progress.

**Limit.** Nothing can be preempted once each hanging group has only one process: with 16 groups, or 13 through one coordinator. `known_issue_k6_hooks_that_hang_for_max_processes_groups_delay_another_group` shows it.

**Tests.** `groups_whose_hook_hangs_leave_a_slot_through_any_number_of_coordinators`, `hooks_that_begin_to_hang_together_yield_a_process_to_another_group`,
`coordinator_preempts_no_hook_query_within_the_share_of_another`, `children_of_a_preempted_hook_are_killed`.
