# Choosing a coordinator

Problem: a coordinator may die, pause, drop requests, equivocate, or answer just inside the timeout. In the
reference wave 1% is 540 requests, and one of three coordinators receives 300 a second, so the gateway has
well under two seconds to stop using a bad one.

## Options

These were compared by arithmetic, not built.

| option | problem |
| --- | --- |
| Hash the group to a coordinator | The hottest group is 11% of the traffic, and a bad coordinator keeps its share until it is removed. |
| Fewest outstanding requests, alone | A coordinator that is three times slower still gets a tenth of the traffic, which decides p99. |
| Weight by average latency | Bursts inflate all the averages unevenly, and traffic collapses onto one coordinator. |
| Demote for a time, with backoff | Each readmission exposes a full window of requests, and needs timers. |
| Fewest outstanding, with probation counted in dispatches | Chosen. |

A result is *late* beyond 1.5 times the group's average plus 10 ms. A coordinator is demoted only against the
best other one, so a burst or a stuck group, which makes all of them late, demotes nobody. On probation it gets
one request at a time, every 16 to 2,048 dispatches. In the state machine test, a coordinator that drops
everything gets fewer than 20 of 1,000 requests, and has half the traffic again after it recovers.

## A window for each group

Dispatching a 6,000-package release at once would queue it at the 15 members, whose other groups then wait behind
it, and every queued request would time out and be hedged. With 256 in flight, a group at an 80 ms round trip
can still do about 2,800 a second. A request gives its slot back at its timeout, so a group that cannot sign holds
no slot for long.
