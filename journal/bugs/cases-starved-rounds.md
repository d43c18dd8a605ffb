# Cases and bundles delayed the rounds of other groups

**Found by** an independent model's check of members.

**Symptom.** One cheater was needed in 1,856 groups, and eleven signers shared four CPUs. A request of a healthy group waited 8 to 23 s, and a signer's `/healthz` up to 10 s.

**Cause.** A signer judged each small case and bundle in the link's task, on arrival. That task keeps the thread while it has frames to read. The signer also remembered only 256 verdicts, so it verified most shares again for their bundles.

**Fix.** Small cases and bundles wait in two queues, and each slice of rounds is followed by two cases and one bundle. A copy of a queued case is dropped, and 8,192 verdicts are kept.
A case's header is still verified and recorded on arrival, and a conflict is answered at once. So a second header reaches the leader sooner than before, when it waited behind all earlier cases.
Only accusations and abstentions wait. A late one can delay an exclusion, but cannot cause one.

**Result.** At load averages of 60 to 140, with the programs before the fix in a release build and those after it in a development build:

| | healthy group's longest wait | `/healthz` | all 1,856 exclusions |
| --- | --- | --- | --- |
| before, 4 runs | 30 to 40 s | 9 to 26 s | 49 and 69 s |
| after, 10 runs | 3 to 20 s | under 1 s | 38 to 65 s |
| the same failed attempts without cases, 2 runs | 4 and 10 s | under 1 s | |

So a signer that lacks CPU time still signs several times more slowly during such a backlog. The probable cause is that cases get the larger part of its thread, which is deliberate.

**Rejected.** A first fix had one queue for both, and checked one item in each slice. A second header then waited behind the whole backlog.
The thread for large proofs has a low priority, so on a busy machine answers would have missed the leader's 4 s.

**Cost.** One more header verification for each case. A signer that is saturated by rounds answers cases more slowly, since they no longer have the whole thread. Beyond about 8,000 queued cases or bundles, further ones are judged on arrival again.

**Tests.** `round_does_not_wait_for_a_backlog_of_small_cases_and_each_share_is_verified_once`, `round_does_not_wait_for_a_backlog_of_small_cases_and_bundles`, `second_header_does_not_wait_for_a_backlog_of_cases` and `bundle_needs_no_second_share_verification_after_300_cases`.
`known_issue_k2_backlog_of_cases_slows_the_rounds_of_another_group` counts the share checks between 100 rounds, and does not measure the wait.
