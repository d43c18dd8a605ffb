# Where a lost or degraded region's time went

**Problem.** In `region-wave`, a degraded region [added 1,756 ms](where-the-time-goes-with-batches.md) and left the p99 133 ms above the floor. A lost one added 986 ms and left it 223 ms above. The limits are 1,000 and 60.

**Method.** One fault at a time, with 1,000 signers in 1,600 groups at 400 requests/s on 12 CPUs. Each slow request was joined with its attempts, its members' shares, and the pauses and behaviors in force.
Compilers kept the rest of the machine busy, which raised the median above the floor from 8 to between 11 and 43 ms. So the traces show causes, and the figures only a direction.

## Causes

| seen in the traces | cause | change |
| --- | --- | --- |
| The next leader's coordinator selected members of the degraded region for seconds. | It pings all signers when a gateway falls silent. But a gateway awaits each pong, so the gaps grew from 60 to 160 and then 260 ms. The failure detector doubled its timeout at the first, and never saw the second. | A ping is overdue against the median gap. |
| It did so even after those pings. | A member's latency is the median of eight samples, which one pong does not move. | A late pong is the member's latency until a pong or share is on time. One further ping at once tells a pause from a longer path. |
| It still did. | The late pongs arrive in a row. They filled the window of the common queueing delay, so the margin grew until they were no longer late, and retries took 400 ms. | A late pong is no sample. |
| Extra sets had members at 260 and 140 ms. | They took any member outside the first set. | They take none that saves less than half a timeout over a retry. |
| For 1.2 s, all requests took 140 ms more. | A few late results demoted the region's only coordinator in favor of those in another region. | A result is late only by what exceeds that detour. |
| Hedged calls ended 140 to 280 ms after their results. | A call whose command was a duplicate passed a new read barrier. | Its own commit serves as the barrier. |
| The first dispatches waited 20 to 60 ms. | The new leader awaited retained requests from coordinators that were further away than that. | It skips those. |
| A paused member cost 400 ms in the new leader's backlog. | Only releases shortened the timeouts of a round's last members. | Single requests do too. |

The second and third rows were wrong guesses in turn: each change alone left the same members selected.

## Each change by itself

One program with temporary switches, one run each, in milliseconds.

| fault | program | added wait | for new clients | p50 above the floor | p99 above it |
| --- | --- | --- | --- | --- | --- |
| degraded | before | 1,430 | 1,129 | 29 | 221 |
| | all changes | 1,156; 1,196 | 1,037; 1,018 | 27; 14 | 98; 79 |
| | without late pongs | 1,391 | 1,117 | 29 | 119 |
| | with the barrier | 1,394 | 1,142 | 27 | 165 |
| lost | before | 1,604 | 1,019 | 44 | 151 |
| | all changes | 1,212 | 794 | 17 | 103 |
| | without the detour | 1,063 | 811 | 27 | 98 |

The runs without the shorter timeouts, and without the rules for extra sets and retained requests, met stalls of the machine of over a second. So those three gains are not measured, and the detour's did not show in this run.

A new client's large batch now waits for the first gateway that is ready, as [proposed](../bugs/slow-releases-in-a-region-loss.md#options). In virtual time it goes to the gateway at 60 ms only, and not to the first URL. It was not timed on real packets.

## The whole scenario

Both runs kept every promise. Neither had the machine to itself.

| run | fault | added wait | for new clients | p50 above the floor | p99 above it |
| --- | --- | --- | --- | --- | --- |
| Full size, while other programs took 12 of the 32 CPUs | none | | | 65 | 218 |
| | degraded | 1,508 | 1,134 | 66 | 216 |
| | lost | 2,951 | 2,303 | 194 | 1,045 |
| Drawn: regions 136, 171 and 142 ms apart, members at 82 ms, 110 requests/s, Zipf 0.83, 400 signers, 66 s | none | | | 29 | 348 |
| | degraded | **3,043** | 2,239 | **823** | 1,786 |
| | lost | 1,027 | 635 | 36 | 333 |
| | split | 801 | 690 | 29 | 492 |

The first run was saturated, so it cannot be compared with the earlier one on an idle machine. Its CPU time per signature was the same, 17.3 ms.

**In the drawn run, the leader stayed in the degraded region.** It had been transferred for slowness 2.4 s before the fault. By the code, a successor then counts any delay as its load until it has been fast for 5 s, for up to five minutes,
and a leader counts every rise of its round trip as such a delay. [The fix](#a-longer-path-is-no-load) is below.

On separate machines beside a backfill, the winner of a region's loss transferred 3.6 s after its election, and its successor transferred back 4.3 s later. The first rated itself 449 ms and was rated 370 afterwards.
That is when a leader first has a past with which to compare its queueing, and that past is only its first second. Requiring several seconds is the next thing to try.

## A longer path is no load

A test of the monitors confirmed the hold as a cause, and found a second one. A leader with no past counts any excess below an election's duration as load, and between regions that exceeds 200 ms.
Both rules judged one figure, in which a slow disk, a busy CPU and a longer path look alike. Now the least round trip of the last 200 ms has a past of its own, and heartbeats carry its increase, so a successor knows its predecessor's.

The table counts transfers in 36 s of virtual time, under a queue on all of the leader's links that follows the leader. It is for three regions; one site differs only in the first cell, with 1.

| option | queue of 200 ms | queue that varies from 60 to 400 ms | a region degrades by 200 ms after a transfer |
| --- | --- | --- | --- |
| Before | 2 | 1 | The leader stays. |
| Any increase over 100 ms is a fault | 36 | 28 | not run |
| **It must also be twice the past and the predecessors' increase** | 2 | 3 | The leader leaves within 0.5 s. |
| A follower in the leader's region must report the same increase | not built | | A region may have one gateway, and a congested uplink delays its neighbors too. |

The first version also moved the leader when all paths had become longer, which a test with Raft showed. So some follower's whole delay must be shorter too.
A growing queue still costs a transfer each time that it doubles. The drawn run was not repeated on real packets.

This does not remove the needless transfers at saturation and beside a backfill. There the same classification errs in the other direction: a load first shows under a leader whose past does not explain it, and only a transfer tells it from a slow disk or CPU.
A longer hold or a longer required past would make those transfers rarer, and would keep a leader with a slow disk for longer. Neither was built.

## What stops the rest

**The added wait of a degraded region.** The leader transfers at 390 ms, its notice arrives at 525, and the successor leads at 830. A request from just before the fault then needs a signature and a commit, which makes 890 ms of added wait at best.
The backlog's CPU time adds 60 to 100, and among its hundreds of requests one always meets a member that has just paused or that withholds shares, which adds another 200 to 300. P4 allows those requests no covering sets.

| second design, on paper only | gain | why it was not built |
| --- | --- | --- |
| Confirm a step in the round trip sooner | 70 ms: the whole round trip shows only at 310 | It makes [needless transfers](elections-at-saturation.md) likelier. |
| The successor campaigns without the notice | 115 ms | Its log would be behind the voters', unless they refused the old leader's entries. |
| The outgoing leader dispatches to its successor's coordinator | About 100 ms, after which the requests that it never accepted decide | One more path, and still above the limit. |
| Treat the first gap as a loss | 280 ms | A retransmission looks the same, and half of the step does not yet make another region better. |

**The p99.** About 0.9% of the requests meet a paused or withholding member that no set omits, since a group has few spare members without the region. Each costs a second round trip of 80 ms.
And in a group whose ten fastest members include a cheater or a withholder, every request needs a member at 140 ms. That alone is 60 ms above the floor, which ignores cheaters.

## The requests with no known event

The slowest 1% of `zone-loss-wave` had 75 requests that waited for a second attempt without a known event. The script did not count a signer's pause as one. In a full-size run, 0.56% of all requests were over 120 ms after an attempt that met a pause,
and 0.14% after a withheld or invalid share. The script now names pauses. That run's machine was too busy to tune the covering sets.

## Exclusions beside a paused member

An exclusion still waits up to 4 s if a member of its only proof's round is paused, since that member may hold a second header (P6). Four of eleven runs with one seed had an exclusion of over 3.5 s. The coordinators omit the accused meanwhile, so no request waits for it.

| option | why it was not built |
| --- | --- |
| A further round with the cheater and members that have just answered, for a better proof | A covering set has usually finished the request by then. If the member pauses after its share, the case is already open, and P4 forbids selecting the accused. It takes over three round trips, and a cheater may answer it honestly. |
| A member's share of the same package counts as its answer | [It weakens P6](bound-rounds.md), and misses a member that paused before its share. |
