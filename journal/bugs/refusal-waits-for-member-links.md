# A policy refusal waited while no gateway reached the members

**Found by** a rehearsal of the fault check. It was a cost of [confirming declines](stale-policy-declines.md).

**Symptom.** All gateways were cut off from the signers for 7 s, while the coordinators reached both. A request that its members decline was refused after 6.3 s, when the partition ended. The check's limit is 3 s.

**Cause.** The leader confirmed reported declines only over its own links to the members.

**Fix.** If the direct answers have decided nothing after 500 ms, the reporting coordinator relays the query, with a nonce of the leader, and the members sign their answers under a tag of their own. Each member's first answer counts.
A coordinator can withhold an answer while the policy changes, so a relayed one counts only within 1 s of its query. That is the age up to which an honest coordinator adds up declines.
It cannot delay the direct answers, which end the confirmation as before.

The query reads the signer's list of recent declines. It runs no hook and writes no audit record, and each coordinator gets `rounds_per_second` answers.
The coordinator keeps one counter for each link, and the leader verifies at most one answer of each member for each report. Links below version 3 drop the new messages.

| rejected | why |
| --- | --- |
| Trust the report while the members are unreachable | A coordinator could replay declines in any partition. |
| Sign the query's send time in place of a nonce | A coordinator can guess it, and collect answers ahead. |
| Relay every query at once | Built first. In the simulator, a burst of 3,000 declined requests raised the other groups' p99 from 86 to 168 ms. |

**Cost.** For each relayed query, one signature and three small messages per member. While the leader has no link to a reported member that does not answer, the dispatch fails with its lease, and not at once.

**Result.** On real processes in that partition, with a round trip of 40 ms, each of ten requests was refused within 0.7 s, and within 0.8 s if a hook denied it. Before, the first was still pending after 4 s.

**Limits.** In such a partition a refusal still waits if the relayed round trip exceeds 1 s, if the coordinators run 0.2.0 or earlier, or if hooks need 5 s or more and so outlast the dispatch
(`known_issue_k5_policy_refusal_waits_without_direct_or_relayed_answers`).

**Tests.** `relayed_answers_refuse_a_request_while_the_leader_reaches_no_member` and the four tests after it, `relays_one_answer_of_each_member_for_each_decline_query`
and `relayed_queries_are_rate_limited_and_cause_no_hook_run_or_audit_record`.
