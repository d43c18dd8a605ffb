# The zone-loss wave on 500 machines

T13 asks for a p99 of at most 160 ms on 1,000 machines, 45 of them failing. **That size was not run:** no more than 500 machines were available.
On 500, with 24 failing, two runs of three met the limit.

## Method

- **Code.** A release build of `b2b14c8` with the store's changes up to `8b8be40`. It lacks the later changes of 0.2.0, such as `d45a47f` and `006819c`.
- **Machines.** 5 gateways, 6 coordinators and the load generator have 8 virtual CPUs each. 488 machines of one CPU hold five or six of the 2,500 signers each, and two thirds
  of them are 80 ms away. Traffic passes through tunnels on the machines' own CPUs. Hosts stole up to 8% of a gateway's CPU time, and no machine was more than 26% busy.
- **Failing machines.** 15 lose power and 9 are cut off, until 59 s. They hold 144 signers; 45 of 1,000 machines would hold about 114.
- **Runs.** `scripts/fleet` ran seeds 1 to 3 on one set of machines, in 81 s each. None was repeated or dropped, and 0.1.0 was not run beside them.

| problem of [the earlier runs](many-machines.md) | change | result |
| --- | --- | --- |
| The load began while nodes were starting. | The load machine chooses time zero once every machine is ready and every coordinator has all signers. | No machine or link was missing. |
| A partition took up to 14 s to reach all machines. | Each victim drops its own packets with routing rules. | The zone fell silent at 30.003 to 30.012 s and returned at 45.003 to 45.009 s. The signers were cut off at 40.003 to 40.007 s. |
| The time of a power loss was unknown. | Each victim touches a file every 50 ms. | 24.9 to 25.1 s |
| Clocks differed by up to 190 ms. | Each machine sets its clock from the load machine's. | Within 4 ms after each run |

A rehearsal on 39 machines lost its second seed, which started while the first one's nodes were stopping. On one machine that sequence fails to bind the ports, so the script now waits for the exit.

## Results

Times are in ms. Every request was signed, and the history checker passed in each run, with the records of 2,506 nodes.

| seed | p50 | p99 | p99.9 | maximum | new leader after | exclusion p99 | ban | slowest release | attempts per signature |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 96.8 | **211.0** | 468 | 10,614 | 56 | 252 | 94 | 570 | 1.87 |
| 2 | 95.3 | 129.7 | 213 | 6,222 | 73 | 251 | 104 | 532 | 1.85 |
| 3 | 95.2 | 132.9 | 216 | 18,939 | 55 | 273 | 76 | 427 | 1.88 |

0.1.0 had a p99 of 180 to 211 ms on 1,000 machines without a lost zone.

- **The missed run's worst second is the zone's return.** Its p99 was 596 ms, against 134 and 168 ms in the other runs, and 217 to 269 ms at the loss. By the gateways' logs, the leader changed
  0.5 s after the return, while the two returning gateways caught up. The followers lost its successor 70 ms later, and elected a third. With seed 3, two followers also lost the leader for 9 ms at that point.
  Serving the catch-up probably delays the leader's heartbeats. [zone-return.md](zone-return.md#the-leader-stalled-on-the-catch-up) confirms that and has the remedy, which was not run at this size.
- **The return is not the only cause.** Outside the zone's fault, seed 1 had a p99 of 191 ms, against 124 and 126 ms. 15 of its 60 seconds had a p99 above 160 ms, against 9 and 11:
  about 1% of the requests need a second round trip, so the p99 jumps between one and two.
- **18 requests took more than 1 s,** in five groups. Four of those had six members that were on a failed machine, cheating or withholding, so they could not sign. The fifth had four
  on failed machines, and probably two more that were paused.

## What is missing

T13 is missed, and this run has neither a profile nor a second design of its own.

| part | state |
| --- | --- |
| 1,000 machines with a lost zone | Never run, for either release. The figure of 0.1.0 is from 1,000 machines without a lost zone, so the two do not compare. |
| A profile on these machines | None. The causes above come from the client's record and the gateways' logs. |
| The zone's return | Profiled on one machine, with three changes ([zone-return.md](zone-return.md)). That profile found a burst of packages and not the catch-up, so the elections of seed 1 remain unexplained. |
| The second round trips | The alternative designs were compared on one machine ([covering-by-risk.md](covering-by-risk.md)), and none on many. |
| The released code | Not run on hundreds of machines. |
