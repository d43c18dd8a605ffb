# Placing the leader

## Problem

With regions 60, 90 and 140 ms apart, the median wait was 169 to 250 ms above the least possible one, R + 2M + S. The leader moved only if its round trip to a majority was twice another's,
and nothing knew where the clients were. The election after a region's loss went to the newest log and the highest index.

## Options

| question | option | verdict |
| --- | --- | --- |
| Where are the clients? | Count the calls at each gateway | Not enough. A client takes the shortest path to the leader. Unless it is in a gateway's region, that is the direct one, so all calls arrive at the leader and it never moves. |
| | Keep clients on their nearest gateway | Rejected. After a region's loss its clients would pay 60 + 140 ms where 90 are possible. |
| | **Clients report their round trips, within the limits of the triangle inequality** | Chosen. Other callers count as beside their gateway. |
| Who computes R? | Each replica its own | Rejected. A restarted one has seen other calls, so the figures would not be comparable. |
| | **Heartbeats carry the new calls' sums for every replica** | Chosen. The leader compares figures from the same calls. |
| How is load told from distance? | The least round trip of the last second | Not enough. A standing queue on the leader's links looks like distance, and follows each successor. |
| | **The least since the term began** | Chosen. Any rise counts as queueing, to which the earlier rules for a loaded leader apply. |
| How is flapping damped? | The backoff of requested transfers, 1 to 32 s | Rejected. It would also delay the escape from a degraded region. |
| | **The replica that flaps waits longer** | Chosen. A penalty for lost leaderships alone allowed 7 returns in 20 flaps of 8 s, so outages count too, which leaves at most 4. |
| Can a transfer be shorter than 2.5 round trips? | Voters vote on the old leader's notice | Rejected without building it. A vote would exist that its candidate has not stored, which the boot gate's sweep would miss. |
| | The winner accepts commands before its first acknowledgement | Not built. openraft refuses them until then, and sends nothing behind its first append. |

The hold after a transfer now applies only if some replica was slow at that time. Otherwise a region that degraded within 5 s of the leader's arrival would have kept it for 5 minutes.

## Where a fault's time went

`region-wave`'s faults one at a time, with 30 signers at 200 requests/s, on a machine that was shared with compilers. The leader and the clients are in the region with round trips of 60 and 90 ms.

| step | lost region, ms | degraded by 200 ms |
| --- | --- | --- |
| Noticed | 110 and 140: the timeouts of the two other regions | 410 |
| The successor campaigns | 215: the pre-votes' way | 540: the notice's way |
| It has the votes | 355 | 680 |
| Its first entry is committed | 500 | 830 |

| change | gain by itself |
| --- | --- |
| A term's first append carries the entries that a follower lacks. The survivor nearest to the lost leader has the newest log, so the others reported a conflict. | One round trip, 140 ms, under turmoil. |
| Five heartbeats in a row count as a step in the round trip. The percentile of a second needed 33. | The degraded leader transfers after 0.41 s, from 0.84. |
| A gateway that has had no call needs no read barrier for its first. After a failover, all calls go to such gateways. | The first attempts start about 150 ms sooner. |
| `/readyz` succeeds during a planned transfer. Clients had left for a gateway 90 ms away. | Measured only together with the last: a stopping leader added 320 to 410 ms, from 320 to 550. |
