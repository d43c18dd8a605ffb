# A gateway that resumed from a suspension confirmed an early finish time

**Found by** reading the fix for [unconfirmed finish times](retention-and-wrong-clocks.md).

**Symptom.** A gateway whose clocks had stood still for 20 days cancelled a request. With `retention_days = 30`, it was deleted 11 days later.

**Cause.** A reading of a peer's clock confirms a finish time for 5 s of the monotonic clock. A suspension can stop that clock too, so the readings from before it still confirmed the old time.

**Fix.** The peers close a silent replication link after 3 s, so a resumed gateway needs a new link before it can pass a read barrier or commit. Each link now starts with the listener's wall time, which
the dialer handles before it uses the link. If that time is a minute ahead of the one that would date an outcome, no earlier reading, and no answer to an earlier query, confirms anything.
Outcomes then expire only by running time, until new readings arrive. The announced time dates nothing, and no request waits for it.

**Not chosen.** Confirming each finish time by a reading after its commit: a further log entry each second, and a further table.
Distrusting the readings after every new link: each restart of a peer would put ordinary requests under the running time.
Correcting an outcome once a new reading contradicts it: a crash in between would lose the correction.

**Cost.** One frame for each link, which earlier releases drop. After a new link to a gateway whose clock is a minute ahead, up to a second of outcomes expire only by running time.

**What remains.** The `finished_at_unix_ms` of such an outcome is still early. An outcome that was decided just before a pause or an outage, and commits after it, keeps the time of its decision.
A link outlasts the suspension only if its other end was stopped too.

**Tests.** `cancellation_at_a_resumed_gateway_is_not_deleted_early` on processes, where the other clocks jump while the links are down; no test suspends a machine.
`resumed_gateway_confirms_no_early_finish_time`, `announced_time_dates_no_event_and_invalidates_readings_only_if_it_is_ahead`.
