# The return of a zone

## Problem

On one machine a zone's return cost twice as much as its loss ([zone-loss-on-one-machine.md](zone-loss-on-one-machine.md)). The guess was reconnections.

All runs below have the full topology at 900/s on 24 CPUs of an Intel Xeon, with compilers on its other 8, and the signers' data on a RAM disk. The host was noisy.

## Profile

`perf` on all 24 CPUs at `dd5ecc6`, in one run with a cut of 15 s and a kill:

| interval | signers, cores | idle cores | longest latency, ms | the signers' additional work |
| --- | --- | --- | --- | --- |
| no fault | 7.3 | 10.7 | 126 | |
| 0.3 s after the cut | 11.0 | 7.7 | 266 | signing the backlog |
| 0.45 s after it heals | 18.0 | 2.2 | 559 | signing: the vector kernel rises from 1.5 to 5.1 cores |
| 1 s of the restart | 15.3 | 2.4 | 251 | serial base-point multiplications for the new nonce pools; TLS is minor |

So the guess was wrong for a cut. The isolated coordinators had kept starting attempts, and all their packages arrived together. The 1,500 runnable
threads then starved the leader, which caused an election. Coordinators now send fewer packages into a partition.

## A gateway that is ready too early

A returning gateway reported readiness with its first heartbeat, while it lacked 15 s of entries. Its calls took up to 455 ms in an interval in which the others' took 135 ms.
The rule for slow replicas needs 0.7 s to notice that. A follower now stays unready after an outage until it has applied the commits that it learned of on its return.
A limit on the lag at all times was rejected, since under overload all followers would exceed it.

In one run with this and the coordinators' change, the returning gateways got no call while they caught up, and the longest latency of the return was 227 ms. The two gains were not separated.

## Reconnections after a restart

| option | verdict |
| --- | --- |
| The listener limits its rate of handshakes | Not built. It also slows a cold start, where no request competes. |
| A longer backoff for all links | Not built. It also delays a signer that has lost every coordinator. |
| **A longer backoff while three other links to that role are up** | Chosen. It ends as soon as fewer are up. A restarted node can lack signers for 8 s, up from 2 s. |

One program with a temporary switch, alternating, with the zone killed for 4 s:

| backoff | longest latency of the return, ms | its requests over 120 ms | added wait of the whole fault, ms |
| --- | --- | --- | --- |
| up to 2 s | 438, 1,138 | 1,222, 1,994 | 352, 1,051 |
| up to 8 s | 195 | 375 | 183 |

The second run with 8 s reached the time limit of the series before the return; its loss had a longest latency of 382 ms. An earlier run with 8 s, at a load average over 100 and without a baseline,
had an added wait of 422 ms, and latencies of up to 739 ms five seconds after the restart, which that figure omits. So the gain is likely, and not established.

### A restarted gateway as the leader

That backoff also applied to the links to gateways, which was a mistake: coordinators can replace each other, but a restarted gateway may become the leader. Elections even preferred it if it had the highest index.
It also stretched the coordinators' backoff of 250 ms, which exists for that case, to 1 s.

Five gateways, 45 signers and new cheaters, with the leader killed 1.5 s after another gateway's restart, in one run each on a busy machine:

| build | new leader | longest latency, ms | longest exclusion delay, ms |
| --- | --- | --- | --- |
| before | the restarted one, which handed over after 1.3 s | 1,320 | 1,563 |
| the longer backoff only from signers to coordinators, and a replica is not preferred for 3 s after its return | another | 328 | 257 |

The two changes were not separated. A restarted coordinator can still lack signers for 8 s. It gets only trials meanwhile, and a signer with fewer than three coordinators dials at once.
On separate machines, the longest latency in the 4 s after a coordinator's or a zone's restart was 157 ms.

## The leader stalled on the catch-up

On separate machines the leader changed one to three times within a second of the return, in each of three runs, and in one earlier run on 500 machines. That was the largest part of
[T14's miss](zone-loss-on-separate-machines.md#all-four-targets-at-6f1aa23). ICMP probes between the gateways stayed below 23 ms and a sleeping thread on each machine woke in time, so the cause was in the process.

A leader kept 32 appends of up to 1 MiB in flight to each follower. So it read, encoded and encrypted the whole backlog of two gateways, about 60 MB, at once, on the thread that also sends its heartbeats.
The followers lost it after 50 ms, and its successor did the same.

| option | verdict |
| --- | --- |
| A thread for heartbeats | Not built. Commits would still wait behind the catch-up, and a blocked leader would look healthy. |
| One append of 1 MiB at a time | Not built. It limits a follower that is 60 ms away to about 16 MB/s, less than the load at 9,000/s. |
| **The window of 4 MiB that large commands already have** | Chosen. No election at the return in four runs, and both returning gateways were ready after 0.8 to 1.8 s, against 2.3 to 3.1 s. |

One run had a further cause. With three of five gateways left, one link was silent for just over 50 ms. The leader announced that it had no majority, and both followers campaigned, although the link was back.
Neither could win, since the leader had appended more. It then waited 245 ms, because two ballots had doubled its backoff twice. Now such a leader claims to lead for 500 ms more, and the ballots of one term count once.
`bare_majority_keeps_its_leader_through_a_short_gap_but_not_a_lasting_one` covers that. The three changes were measured together; the paced runs logged no such gap, so their gain is the window's.

## The former leader's links

A later profile, on a shared Zen 5, showed a second burst 0.3 s after a cut had healed: every signer opened a new link to the former leader. That took about 2 s of CPU time, and 2 cores of that gateway for half a second.
It had closed its links after 3 s without a leader, for the sake of [a restored cluster](../bugs/old-incarnation-joins-restored-cluster.md), and the signers learned of that only at the return.

The 3 s now start with the first message that it gets from a signer or coordinator. The old leader of a restored cluster hears the coordinators at once, and one that is only cut off hears nobody until it also finds its successor.
If it still hears the nodes of its own region, it closes all links as before. Closing only the links that it hears would need a timer for each, since a return first delivers what the signers sent before they noticed the cut.
The effect on the wait was not measured apart: the machines were too noisy.
