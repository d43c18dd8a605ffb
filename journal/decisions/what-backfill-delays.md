# What backfill delays

**Question.** On [27 machines in three regions](three-regions-on-separate-machines.md), a backfill at a quarter of the capacity raised the live median by an eighth. In which queue does a live request wait?
One machine cannot tell: the lab's delay acts above TCP, and all nodes share its cores. Later runs asked what then limits the backfill beside paused members, across a region's loss, over five minutes and alone.

**Method.** The same topology. A temporary patch recorded 14 times for a quarter of the live requests, and each phase is given as its excess over the fastest percent of its pair of machines, which removes their clocks' offsets.
Each figure is from one run, and each start had other machines. The host took up to half of some machines' CPU time, more under load. The tunnels end TCP locally, so congestion control over long round trips was not tested. Clients verified every signature; the history checker did not run.

## The queue

900 live requests a second, and a fixed window of 5,000. Cells are the median, the ninth decile and the p99, in ms.

| | backfill, /s | whole wait | first commit | coordinator to signer | in the last signer |
| --- | --- | --- | --- | --- | --- |
| no backfill | | 243, 272, 309 | 2, 8, 33 | 3, 10, 58 | 3, 8, 19 |
| shared coordinators | 10,300 | 379, 545, 1,315 | 3, 9, 20 | **30, 165, 864** | 18, 64, 141 |
| backfill avoids the nearest coordinators | 13,200 | 271, 339, 421 | 1, 6, 32 | 8, 37, 86 | 15, 57, 138 |
| the same, and its log entries are staged | 11,600 | 296, 363, 475 | 4, 9, 18 | 12, 39, 71 | 13, 77, 163 |

A signature puts about 18 kB on a coordinator's links, and a live package waited behind those in buffers where fragments cannot be overtaken. The log, our first suspect, hardly mattered.
A probe on another connection between the same machines stayed within 15 ms at the p99. What remained in the signers was mostly on machines with much steal.

| option | verdict |
| --- | --- |
| A second connection for each link | It needs a new handshake and two nonce pools or one across both, and leaves the coordinator's thread shared. Not built. |
| **Separate coordinators for the classes** | Chosen. It changes no message, so it works with 0.3.0. A sole coordinator gains nothing. |
| Staging backfill's log entries | No gain. |
| `SCHED_IDLE` for backfill's jobs in signers, coordinators and the leader | On one machine the live p99 was 131, 187, 189 and 198 against 194, 201 and 253, with less backfill. The 131 also had the load generator idle. Two thirds of the CPU time stay at normal priority, and an unprivileged thread cannot leave that policy when it starves. Dropped. |

## What then limited the rate

| state | beside live traffic | with a cheater and a paused member | during the loss |
| --- | --- | --- | --- |
| before | 8,300 to 13,000 | 7,500 to 11,000 | 5,800 |
| separate coordinators, window by the ninth decile | 24,000 to 30,000 after its growth | 7,300 | |
| and the four changes below | | 26,600 | 400 |
| and the [window by the median](backfill-window.md#a-second-loop-for-the-tail) | | 25,400 | 15,800 after 20 s |

The four changes were measured only together:

- A paused member's timeout allowed for its whole queue, about 2 s. In the coordinator's model, 1,000 requests now take 550 ms in place of 802.
- The window never exceeded half a second's results, so at a mean latency of half a second it could not grow, whatever the rate.
- Distant coordinators were demoted for their distance or for the members' stalls, and then took no backfill. Often two of four were idle.
- `sign --from` had 16,000 requests in flight, and now has 32,000.

## Result, at c3376e8

`sign --from` ran for 300 s beside the wave, with a cheater and a paused member, and region 1 with the leader was cut off from 120 to 180 s.

| | backfill, /s | live p50; p99 of the median second, ms |
| --- | --- | --- |
| control | | 273; 390 |
| before the loss | 22,800 | 292; 421 |
| during it | 14,900 | 547; 666 |
| after it | 20,300 | 264; 362 |
| **whole run** | **20,200** | 307; the p99 of all requests was 930 |

- **The loss still adds too much:** the longest wait was 2,211 ms, and a tenth of the releases took 3 to 4 s. The control had no loss, so backfill's part in that is unknown.
- During the loss two coordinators and 11 or 12 members carry the backfill. The ten seconds from 240 s had only 7,000 a second, which was not traced.
- **Alone, 40,000 is missed.** With 60,000 in flight it made 23,300 while both gateways of the leader's region lost 40% to steal, and 32,200 on other machines. The code from before these changes and the signers' link windows then made 37,800 on those, with less steal. The cause of that difference was not isolated.

With every hundredth line in a group that cannot sign, `sign --from` signed 279,000 lines in 40 s, against 43,000 before, on 12 shared CPUs.
