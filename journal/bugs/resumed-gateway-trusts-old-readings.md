# A gateway that resumed from a suspension confirmed an early finish time

**Found by** reading the fix for [unconfirmed finish times](retention-and-wrong-clocks.md).

**Symptom.** A gateway whose clocks had stood still for 20 days cancelled a request. With `retention_days = 30`, it was deleted 11 days later.

**Cause.** A reading of a peer's clock confirms a finish time for 5 s of the monotonic clock. A suspension can stop that clock too, so the readings from before it still confirmed the old time.

**Fix.** The peers close a silent replication link after 3 s, so a resumed gateway needs a new link before it can pass a read barrier or commit. Each link now starts with the listener's wall time, which
the dialer handles before it uses the link. If that time is a minute ahead of the one that would date an outcome, no earlier reading, and no answer to an earlier query, confirms anything.
Outcomes then expire only by running time, until new readings arrive. The announced time dates nothing, and no outcome waits for new readings.

**Two gaps**, found by an independent model's check on suspended processes:

- A resumed leader dated a coordinator's result before any replication link existed, and committed it later. After a new link of any node, or a lost majority, a leader now passes one read barrier before it dates further outcomes.
- Token checks still used the invalidated readings, so a dead peer's outvoted the live one, and an expired token got a signature. They now omit them; until the first new reading, the announced time is the second clock.
  A call whose result is undecided waits up to 2 s for new readings. Issuing a token with an expiry passes a read barrier first.

**Not chosen.** Confirming each finish time by a reading after its commit: a further log entry each second, and a further table.
Distrusting the readings after every new link: each restart of a peer would put ordinary requests under the running time.
Correcting an outcome once a new reading contradicts it: a crash in between would lose the correction.

**Cost.** One frame for each link, which earlier releases drop. After a new link to a gateway whose clock is a minute ahead, up to a second of outcomes expire only by running time.
If another gateway is down then, its old reading no longer outvotes that clock, so a token that has expired by that clock gets 503. The leader's first outcome after a new link waits one round trip.

**What remains.** With all clocks stopped, nothing shows a suspension until a link is made or the majority is lost, and only a barrier before every outcome and call would cover that moment.
A timeout that fires then, or a result that has waited in a socket, gets a confirmed time from before the suspension (`known_issue_resumed_gateway_confirms_an_early_finish_time_before_any_new_link`).
A token that expired during the suspension is accepted for the rest of the lease, at most 1 s, and by `/v1/status` and `/metrics` without a leader (`known_issue_resumed_gateway_accepts_an_expired_token_before_any_new_link`). Neither was shown on processes.
The `finished_at_unix_ms` of an unconfirmed outcome is still early. An outcome that was decided just before a pause or an outage, and commits after it, keeps the time of its decision.
A link outlasts the suspension only if its other end was stopped too.

**Tests.** `cancellation_at_a_resumed_gateway_is_not_deleted_early` and `signature_at_a_resumed_leader_is_not_deleted_early` on processes, where the other clocks jump while the links are down; no test suspends a machine.
`resumed_gateway_confirms_no_early_finish_time`, `announced_time_dates_no_event_and_invalidates_readings_only_if_it_is_ahead`, `invalidated_readings_extend_no_lifetime`, `new_readings_outvote_a_wrong_announced_time`, `resumed_gateway_accepts_no_expired_token`.

**Open cost.** A clock that is ahead looks like a resumption, so its new link also discards a dead peer's reading, and expiring tokens get 503
(`known_issue_wrong_announced_time_discards_the_reading_of_a_dead_peer`). Keeping that reading would accept expired tokens after a suspension.
