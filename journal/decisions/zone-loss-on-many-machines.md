# The zone-loss wave on 400 and 500 machines

T13 asks for a p99 of at most 160 ms on 1,000 machines, 45 of them failing. **That size was not run:** no more than 500 machines were available, and the second series could afford 400.

| code | machines | failing | p99 of seeds 1 to 3, ms |
| --- | --- | --- | --- |
| `3cda8b5`, the release candidate | 400 | 18 | **201.7**, **175.6**, 158.9 |
| `b2b14c8`, earlier | 500 | 24 | **211.0**, 129.7, 132.9 |

The two series ran on different machines and did not alternate, so their difference cannot be attributed to the code or to the hosts.

## 400 machines, with a profile

### Method

The method is that of [the earlier series](#500-machines), with these differences.

- **Code.** The `dist` build of `3cda8b5`. It lacks `68a72c1`, which concerns a leader whose clock is behind.
- **Machines.** 388 machines of one CPU hold six or seven signers each. Hosts stole up to 10% of a gateway's CPU time (10, 8 and 2% by seed) and 15% of a signer machine's.
  No machine was more than 32% busy, and no thread that probed a gateway's or coordinator's machine woke 20 ms late before 59 s. Clocks agreed within 4 ms.
- **Failing machines.** 12 lose power and 6 are cut off, until 59 s. That is T13's 4.5%, and they hold 113 signers.
  The power failed at 25.0, 26.0 and 28.5 s, against 25 s in the plan. The partitions were within 12 ms of their times.
- **Runs.** Seeds 1 to 3 on one set of machines, none repeated or dropped. A run of one seed on 21 machines with 90 signers had tested the scripts.

### Results

Times are in ms. Every request was signed, and the history checker passed in each run, with the records of 2,506 nodes.

| seed | p50 | p99 | p99.9 | maximum | new leader after | exclusion p99 | ban | slowest release | attempts per signature |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 103.2 | **201.7** | 315 | 3,504 | 80 | 276 | 171 | 670 | 1.86 |
| 2 | 105.0 | **175.6** | 239 | 12,175 | 83 | 280 | 10 | 627 | 1.82 |
| 3 | 101.0 | 158.9 | 233 | 4,560 | 64 | 339 | 83 | 544 | 1.81 |

### Profile

`scripts/measure/profile-fleet.py` joins each single request's calls with its stored times, its attempts and their shares. At the median, a request spends 7 to 9 ms before its first attempt and 84 ms in it.
The result then takes 2 to 3 ms to the leader, and 6 to 8 ms to commit and reach the client.

A slow request counts for the phase that exceeds its median most. In an attempt, the cause is the fault of its coordinator or of its missing members, and several causes share a request.
A delay outside the attempts is attributed **only by its time**: 1 s from the zone's loss, 3 s from its return, 0.6 s from 59 s. The p99 allows about 540 of the 54,000 requests above the limit.

| cause | above 160 ms, seeds 1 to 3 | above the run's p99 |
| --- | --- | --- |
| a paused member | 223, 188, 180 | 140, 181, 181 |
| the delay at 59 s (below) | 309, 203, 22 | 253, 157, 26 |
| the zone's loss | 136, 134, 94 | 67, 91, 100 |
| commits and other delays in the gateways | 74, 42, 109 | 5, 14, 123 |
| a signer machine without power or cut off | 46, 40, 58 | 22, 38, 58 |
| the killed or the equivocating coordinator | 52, 26, 29 | 37, 18, 29 |
| the zone's return | 74, 16, 0 | 4, 7, 0 |
| a cheater or a withholder | 25, 29, 22 | 8, 29, 22 |
| a late share without an injected fault | 3, 6, 1 | 0, 2, 1 |
| all, before rounding | 942, 685, 516 | 536, 537, 541 |

- **Second round trips use most of the allowance.** 311 to 360 requests per run exceeded 160 ms because their first attempts failed, with a median latency of 205 to 208 ms.
  Paused members cause about three fifths of those, and the failing machines that T13 adds less than a fifth. In half of the cases with a pause, it began at most 122 to 152 ms before the attempt, or during it.
- **The delay at 59 s is probably the script's.** From 59.15 to 59.4 s, calls took up to 170 ms to be accepted and replies up to 230 ms to arrive, nearly alike on all five gateways.
  From acceptance to the first attempt, which includes a commit, they took at most 18 ms (all medians over 50 ms). That points to the load machine, to which nearly every other machine opened a connection at 59 s
  after a minute of silence, which is costly for these tunnels. But the failed signer machines return at the same time, and no run separates the two.
  For the requests sent before 58.8 s, the p99 is **172**, 157 and 157 ms, so seed 1 misses either way. The script now connects at 62 s; that change has not been run. The earlier series had the same flaw.
- **The zone's return caused no election.** The p99 of its second was 198, 186 and 140 ms, and the returning gateways had caught up after 1.3 to 2.0 s. Before the leader
  [paced the catch-up](zone-return.md#the-leader-stalled-on-the-catch-up), one run of three had two leader changes and 596 ms there. Three runs agree with that remedy, and are too few to prove it at this size.
- **The leader changed once, twice and twice during the load.** Each run has the election at the zone's loss. With seeds 2 and 3, its winner found itself slow and handed over, at 31.3 and 40.8 s, in 21 and 13 ms.
  About 30 of seed 3's delays in the gateways directly precede that handover. 38 more are during releases, and 57 of seed 1's are in one stall at 37 s, which
  [smaller clusters also have](zone-loss-on-separate-machines.md#t14).
- **[Timeouts that follow the queueing](retry-feedback.md) were hardly exercised,** since no machine was saturated. Attempts per signature are 1.81 to 1.86, and were 1.85 to 1.88.
  Where a later attempt won, it started 88 to 98 ms after the first at the median, and 121 to 127 ms at the 90th percentile. The earlier series has no such figure.
- **11 requests took more than 1 s,** in four groups. At its slowest request, each group had at most nine members that were not on a failed machine, paused, cheating or withholding.

## 500 machines

### Method

- **Code.** A release build of `b2b14c8` with the store's changes up to `8b8be40`. It lacks the later changes of 0.2.0, such as `d45a47f` and `006819c`.
- **Machines.** 5 gateways, 6 coordinators and the load generator have 8 virtual CPUs each. 488 machines of one CPU hold five or six of the 2,500 signers each, and two thirds
  of them are 80 ms away. Traffic passes through tunnels on the machines' own CPUs. Hosts stole up to 8% of a gateway's CPU time, and no machine was more than 26% busy.
- **Failing machines.** 15 lose power and 9 are cut off, until 59 s. They hold 144 signers; 45 of 1,000 machines would hold about 114.
- **Runs.** `scripts/measure/fleet` ran seeds 1 to 3 on one set of machines, in 81 s each. None was repeated or dropped, and 0.1.0 was not run beside them.

| problem of [the earlier runs](many-machines.md) | change | result |
| --- | --- | --- |
| The load began while nodes were starting. | The load machine chooses time zero once every machine is ready and every coordinator has all signers. | No machine or link was missing. |
| A partition took up to 14 s to reach all machines. | Each victim drops its own packets with routing rules. | The zone fell silent at 30.003 to 30.012 s and returned at 45.003 to 45.009 s. The signers were cut off at 40.003 to 40.007 s. |
| The time of a power loss was unknown. | Each victim touches a file every 50 ms. | 24.9 to 25.1 s |
| Clocks differed by up to 190 ms. | Each machine sets its clock from the load machine's. | Within 4 ms after each run |

A rehearsal on 39 machines lost its second seed, which started while the first one's nodes were stopping. On one machine that sequence fails to bind the ports, so the script now waits for the exit.

### Results

Times are in ms. Every request was signed, and the history checker passed in each run, with the records of 2,506 nodes.

| seed | p50 | p99 | p99.9 | maximum | new leader after | exclusion p99 | ban | slowest release | attempts per signature |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 96.8 | **211.0** | 468 | 10,614 | 56 | 252 | 94 | 570 | 1.87 |
| 2 | 95.3 | 129.7 | 213 | 6,222 | 73 | 251 | 104 | 532 | 1.85 |
| 3 | 95.2 | 132.9 | 216 | 18,939 | 55 | 273 | 76 | 427 | 1.88 |

0.1.0 had a p99 of 180 to 211 ms on 1,000 machines without a lost zone.

- **The missed run's worst second is the zone's return.** Its p99 was 596 ms, against 134 and 168 ms in the other runs, and 217 to 269 ms at the loss. By the gateways' logs, the leader changed
  0.5 s after the return, while the two returning gateways caught up. The followers lost its successor 70 ms later, and elected a third. With seed 3, two followers also lost the leader for 9 ms at that point.
  Serving the catch-up probably delays the leader's heartbeats. [zone-return.md](zone-return.md#the-leader-stalled-on-the-catch-up) confirms that and has the remedy, which the runs on 400 machines include.
- **The return is not the only cause.** Outside the zone's fault, seed 1 had a p99 of 191 ms, against 124 and 126 ms. 15 of its 60 seconds had a p99 above 160 ms, against 9 and 11:
  about 1% of the requests need a second round trip, so the p99 jumps between one and two.
- **18 requests took more than 1 s,** in five groups. Four of those had six members that were on a failed machine, cheating or withholding, so they could not sign. The fifth had four
  on failed machines, and probably two more that were paused.

## What is missing

T13 is missed: the release candidate met the limit in one run of three, by 1 ms, on 400 machines.

| part | state |
| --- | --- |
| 1,000 machines with a lost zone | Never run, for either release. The figure of 0.1.0 is from 1,000 machines without a lost zone, so the two do not compare. |
| An alternating comparison | None at this size, with 0.1.0 or with the earlier code. The median is 4 to 10 ms higher than in the earlier series, for an unknown reason. |
| The delay at 59 s | Its cause is inferred. A run with the corrected script would decide it. |
| The stall at 37 s | Unexplained. |
| The second round trips | Profiled, but with no second design at this size. The alternatives were compared on one machine ([covering-by-risk.md](covering-by-risk.md)). |
