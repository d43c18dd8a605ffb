# A withdrawn policy decline refused a request

**Found by** an independent model's check of the documented limits.

**Symptom.** A member declined a pending request, corrected its policy and signed a share. When another member declined later, the request
was refused for good, although t members allowed it.

**Cause.** The leader added up all declines that it had ever seen for the request. A coordinator also kept a decline until that member's next
share, and did not ask it again.

**Fix.** The leader keeps no declines: one report must hold enough. When a coordinator has enough, it first asks again each member whose
decline is over a second old. If fewer than t members are usable, it still asks the remaining ones whose answers could complete the
refusal, which the leader's sum used to cover.

An expiry time at the leader was the first idea. It fails because a policy can change within any such time, and a `Blocked` report does not tell
a member that signed from one that was not asked.

An independent model's check of the fix found that demoted members were asked again one at a time, which outlasted the lease at a round trip of 700 ms. After the second
decline, one attempt now asks all remaining members. It also found that a decline after a slow transfer was discarded. Its cases are the tests
`policy_declines_of_distant_members_are_collected_and_confirmed_within_a_lease` and `policy_declines_count_after_a_transfer_that_outlasts_its_round`.

**Cost.** At most one more round trip for a refusal whose declines arrive over a second apart.

**Tests.** `declines_of_an_earlier_dispatch_refuse_nothing`, `old_policy_decline_counts_only_if_its_member_repeats_it` and
`one_dispatch_collects_six_policy_declines_while_other_members_are_offline`. `policy_refusal_needs_six_verified_declines` relied on the sum.
Each of its reports now has five valid declines beside the faulty one.

## A coordinator could replay declines

**Symptom.** A decline carries no time. A malicious coordinator could collect some, even ahead of a request with a predictable id, and report them after the policies had changed.
A pause has the same effect: on real processes, a coordinator that was stopped for 2.5 s got a request refused that all 15 members allowed by then.

**Fix.** After a sufficient report, the leader asks the members over its own links. A signer remembers its last 4,096 declines, forgets them at a reload, and denies one whose
statement its hook has since allowed. A hook's verdict can change unnoticed, so the answer has its age by the signer's monotonic clock, which the leader compares with the dispatch's.
All members are asked, or one that declines first and never confirms would block every refusal.

| rejected | why |
| --- | --- |
| A second coordinator confirms | Fails with one coordinator, or two that collude. |
| A challenge in the dispatch and in a new signed decline | A coordinator could claim an earlier link version, and could still keep the answers during a change of the policy. |
| A second round under a random request id | It would cover earlier releases, but a hook that denies by request id would allow that round, and audit logs would name unknown requests. |

An independent model's check of the fix found two regressions. With one coordinator and round trips of 2.8 s, the lease ended and the next probe discarded each confirmation. A report now
extends the lease by up to 5 s, and a confirmation outlasts a new dispatch. And dead links from the leader to the members delayed a refusal by 88 s. The leader now pings those that have not answered, which leads to a handover.

**Cost.** One round trip and two small messages per member for each refusal. A decliner that the leader cannot reach [answers through the coordinator](refusal-waits-for-member-links.md).

**Open.** A signer of 0.2.0 or earlier cannot be asked (`known_issue_coordinator_replays_declines_of_an_earlier_release`).

**Tests.** `crates/gateway/tests/state_machine/declines.rs`, `confirms_a_decline_until_the_policy_is_reloaded` and `confirms_the_latest_denial_until_the_hook_allows_the_statement`.
