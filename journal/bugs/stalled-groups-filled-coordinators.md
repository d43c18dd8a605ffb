# Stalled groups filled the coordinators

**Found by** two independent models' checks: of recorded histories, and of progress.

**Symptom.** With about 1,000 stalled groups per coordinator, or 11 with large requests, healthy groups waited for seconds and were refused at their deadlines.

**Cause.** The two ends counted credit differently. The leader charged nothing for dispatches that had failed but were kept for slow members,
nor for trials, and raised a small grant by itself. The coordinator counted all of them and answered `Unable`, which the leader took for a failure
of the healthy group. Smaller large requests also kept passing one of 8 MiB.

**Fix.** The leader counts all that a coordinator holds. Kept dispatches get a quarter of the credit, and probes of stalled groups half of the rest.
Both ends apply one minimum to a grant. A large request needs room for the largest, except the first 4 MiB of requests below 1 MiB.
Independent models' checks rejected two simpler rules. With no exception, requests of 20 kB waited 11 s (`unanswered_largest_requests_delay_no_request_of_20_kb`). With room in
proportion to the size, those of 600 kB starved one of 1 MiB (`requests_below_1_mib_do_not_keep_passing_a_larger_one`).

A dispatch that finds that quarter full is cancelled itself. Cancelling the oldest would, with 2,000 stalled groups, keep each for a quarter of a second, too
short for any slow member.

**Cost.** With thousands of stalled groups, each is probed less than once a second. Large requests use at most 48 MiB of the default credit, where those of 1 MiB used 55.

**Test.** `many_stalled_groups_stay_within_the_credit_and_leave_some_to_another`. Two tests of the exact credit now allow for the trial's slot and the minimum grant.

**Open.** A stall is known only after a timeout. When 20 groups stalled together with 8 MiB each, another such request waited 28 s for its turn at a single coordinator
(`known_issue_k15_large_request_waits_for_first_dispatches_of_groups_that_stall_together`).
