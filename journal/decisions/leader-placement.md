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
| Look-ups no longer wait for each other's read barriers, and clients take the nearest leaderless survivor. Every repeated call had paid up to two barriers of 280 ms. | Measured together: a lost region adds 946 ms, from 1,226. |
| A waiting call is hedged off a gateway whose link to the leader has degraded. | Measured only with the last, and with the coordinators' pings after a gateway's silence: 1,220 ms, from 1,367. |
| A stopping leader transfers before its API stops, and stays until the delayed calls are complete. | It adds 160 and 280 ms in regions, from 320 and 410. In one site it added under 30 before. |

Each figure is from one run.

## Result

The whole `region-wave`, once for each program, with 30 to 45 signers at 200 to 300 requests/s. 0.3.0's figures are those of the [full-size run](where-the-time-goes.md#regions-and-bulk-on-030), since the small one was starved of CPU.

| ms | p50 above the floor | p99 above it | added wait | for new clients |
| --- | --- | --- | --- | --- |
| outside the faults | 13, from 169 | 40, from 430 | | |
| degraded | 16, from 53 | 82, from 609 | 1,240, from 1,924 | 897, from 1,048 |
| lost | 14, from 260 | 211, from 513 | 960, from 2,211 | 1,021, from 1,267 |
| split | 17, from 123 | 105, from 222 | 259, from 403 | 160, from 303 |

Without cheaters and paused signers, the p99 during a lost or degraded region was 13 to 24 ms above the floor.

**The degraded region still misses 1 s.** The successor leads after 830 ms, and a signature and its commit need 250 more. Two causes add about 150 ms each. The successor's coordinator was idle, so its first
sets include the members whose links have degraded. And some answers come 130 ms later than the rest, probably through the degraded gateway or the further barrier that a repeated call passes after its commit.

Three other layouts, one fault each. With clients in all regions, a lost region added 934 ms and a split 313. With round trips of 200, 180 and 40 ms and the clients in the distant region, **a lost region added 1,302 ms:**
the election, the first commit and the result's commit each take 180, and the winner transferred once more, 1.2 s later. The leader's return added 488. There the leader also stayed 20 ms from the best region,
since the sampling error of R was estimated from the clients' distance. It is now bounded by the round trip between the two gateways.

## A mistake

On [separate machines](three-regions-on-separate-machines.md) the leader moved nine times in five minutes between two neighbors, and always rated itself 60 ms worse. The likely cause, from the logged waits: its load congested the link to the nearest region,
so a link that is 30 ms longer completed its quorum, and that link's round trip counted as distance. A leader's distance now follows its shortest links, congested or not. A load that comes and goes also released the hold each time,
so small peaks may now last. A model of that congestion moved the leader 9 times in 90 s before and once after. The run on separate machines was not repeated.
