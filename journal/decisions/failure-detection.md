# Noticing a failed or slow leader

## Problem

An election started 625 to 750 ms after a leader fell silent, against a budget of 200 ms for the whole call. A leader with delay, packet loss or a starved CPU was never
replaced. The timers must also suit gateways that are 60 ms apart, and tests on two busy cores, without tuning.

## Options

| option | verdict |
| --- | --- |
| Shorten openraft's lease to 50 ms | Rejected by reading its source. The timer fires at 1.67 to 2 leases, and is fixed at the start. A leader also refuses writes unless a majority has acknowledged something that it sent within the lease, which never happens at 60 ms. |
| `quorum_loss_probe_interval`, for a leader that reaches a minority | Built, passed its test, and removed. After any stall of one lease the leader stays silent for two more. |
| An election when the leader's link closes (`experiments/link-close-election`) | Replaced. It misses silent failures, and a killed gateway with 2,500 links was noticed only after 80 to 100 ms. |
| **Heartbeats between all replicas, beside Raft** | Chosen. openraft's own timer stays, for peers of release 0.1.0. |

A heartbeat carries the sender's vote and last log id, whether it has a leader, and whether it reaches a majority. So it is a standing pre-vote, which saves a round trip, and all
replicas rank the candidates alike, which avoids split votes. An echoed timestamp gives the round trip and shows a one-way cut. Silence is counted in the receiver's own ticks, so
its own stall suspects nobody. Five replicas send about 1,800 heartbeats a second.

The longest proposal or read barrier on a remaining replica, under turmoil (`tests/simulation/failover.rs`), in three runs. Times are simulated, and writes take none.

| round trip | fault | ms |
| --- | --- | --- |
| 2 ms | the leader's links close | 22 to 24 |
| 2 ms | the leader of three or five falls silent | 58 to 76 |
| 2 ms | the leader and one more of five fall silent | 58 to 82 |
| 60 ms | the same | 430 to 470 |

## Fixed against adaptive timeouts

The adaptive timeout is twice the longest recent gap between a peer's heartbeats, between 50 and 500 ms, with a half-life of 15 s. One gap at most doubles it. Setting
`max_failure_timeout` to `min_failure_timeout` gives the fixed one. Needless elections, without those at start-up, in one run each:

| three gateways | fixed, 50 ms | adaptive |
| --- | --- | --- |
| 60 signers at 700 requests/s on 8 CPUs of their own, 80% of the capacity | 0 in 6 minutes | 0 in 30 minutes |
| two cores, shared with four busy loops, a second cluster and compilers | 3 in 10 minutes, or 18 an hour | 0, at three times the gap |
| the same, repeated | 5 episodes in 10 minutes, or 30 an hour | 0 |

On the dedicated machine 18 gaps in 6 minutes exceeded 25 ms, so the adaptive timeout was nearly always 50 ms, and detects as fast as the fixed one. On the busy cores the longest gap was 80 ms,
and three times the gap gave a median timeout of 103 ms. The adaptive timeout costs time only where the fixed one causes elections, so it is the default.

Three times the gap came first. With the full topology on one saturated machine, gaps of 30 to 60 ms came every second, the timeouts were near 130 ms, and elections started 70 to
165 ms after the fault. The elections themselves took 5 to 8 ms.

## Slow replicas

Each replica publishes one delay: the round trip to its nearest majority, a cost for packet loss, and the lag of its log and its applied state, each as a percentile of the last second.

- **Loss barely shows in the round trip,** since the next heartbeat repairs it within 10 ms. It shows as two heartbeats that arrive together. At 1 s per unit of loss rate, a leader with 5% loss
  needed 1.8 s to hand over, and its readiness flickered: the counts were near 3 of 100. The cost is now 1.6 s, and a replica stays slow for a second. Only the lab's model of loss was tried here.
- **Jitter of 10 ms looks like loss.** A leader that had only one link left handed over in 41 of 150 runs of a simulated test. Loss now counts only as far as two links show it.
- **When all slowed down together,** the first to notice was an outlier until the others' figures arrived. An outlier must now last 200 ms.
- **A distant replica looks like a slow one.** It must not lead, but failing its readiness forever would stop a rolling upgrade. So readiness also compares a replica with its own past.
- **A blocked disk can block the Raft task,** which then sends no handover. The leader also resigns in its heartbeats, and the followers elect.
- **Under overload every leader is slow.** A successor must first be fast for 5 s before it hands over for slowness. In two minutes of overload with three gateways, that allowed two handovers,
  while the gateway's own requests caused over twenty. Requests now back off, from 1 to 32 s.

With 150 signers and 400 requests/s on 8 CPUs, a leader whose fsync took 100 ms handed over after 0.9 s. With 100 ms of delay or a fifth of a CPU it was replaced by an election at the first gap.

## A mistake

openraft's first metrics have an empty membership, of which any set is a quorum. So every restarting follower campaigned at once, and deposed the leader. No test failed, since
all of them tolerate elections; the logs of a benchmark showed it. `restart_of_a_follower_causes_no_election` covers it.

## Beside release 0.1.0

A peer that announces no version counts as reachable while its link is up. We upgraded three gateways one at a time under load, with payloads of up to 200 kB, and paused the leader twice
at each stage. All 1,765 requests were signed. Until the leader and a majority of the others are upgraded, a silent leader takes as long to replace as before.

## A replica's own stalls

Silence left out the receiver's own stalls, but the gaps that set the timeout included them. With three of five replicas left, the longest timeout decides the election, so one
replica's past stalls delayed it. Both now use the same measure: 20 own stalls of 200 ms leave the timeout at 50 ms. The gain on a saturated host was not measured.

Two clusters of three gateways, one with each rule, shared two cores with two busy loops and compilers for 10 minutes at 10 requests/s. Neither had a needless election. Each had one handover for slowness, in the same second.

## The two misses of `slow-machine`

With 600 signers at 600/s, a leader whose fsync took 100 ms handed over after about 0.94 s, four times of four. The target counts from 1 s, so any further delay misses it.
The age of the running write starts at zero with each write, so a part of the samples counted as fast. A write now counts with at least the duration of the one directly before it.
The handover came after about 0.77 s in one run on the full topology. A higher percentile was rejected, since a single write of 400 ms would then cause a handover.

The miss under a follower's packet loss did not recur. In three faults the follower failed its readiness after 0.5 to 0.65 s and stayed unready, and the p99 was 88 to 91 ms. Its cause is unknown.

## Elections when every disk is slow

A test on a saturated disk had no leader for 30 s. With three gateways, each fsync delayed by 500 ms and the leader killed, the lab reproduced it: over 20 terms, and no leader until the delay ended after 23 s.
An election takes three writes, and openraft's own timer started the next one after 250 to 375 ms, without a backoff.

| changes, each added to the last | first stable leader | longest latency, s |
| --- | --- | --- |
| none | none in 23 s | 25.7 |
| The monitor suspends that timer for twice its own backoff, which may now grow to seconds. | not within 13 s | 18.8 |
| The backoff starts from the last write's duration, and every replica holds its leadership after a handover. | after 6.7 s | 9.1 |
| The timer is also suspended before the own ballot shows. | after 6.7 s: two elections, each won at its first attempt, and one handover | 9.5 |

The first change was not enough for two reasons. Nothing is written without a leader, so the published delays made the disks look fast. And Raft reports a ballot only after it is written, so a candidate queued several
campaigns, each of which aborted the last. A winner then seemed slower than its idle followers and handed over, which timed out into the next election.

## A loaded leader

From 9,000 requests/s on separate machines, the leader handed over about once a minute ([gateway-capacity.md](gateway-capacity.md#the-limits-in-order)). To reproduce that, five gateways
each had one CPU, with 2-of-3 groups and a `--release` build that logged the parts of the delay.

Load alone was a wrong guess: at 5,500/s the leader's CPU was 97% busy, and its delay stayed below 10 ms. So a real-time process modelled the host's steal. It took a random part of each gateway's CPU, redrawn
about every second, and another quarter from two of them. With up to 50%, one run at 4,000/s had two handovers in 70 s and another none in 90 s. The comparison used up to 70%, which overloads the leader for seconds at a time.

**The round trip caused the handovers.** It was usually 2 to 12 ms, with peaks of 25 to 40 ms for about a second; the leader's storage and loss showed nothing. The successor was the next in rotation, and 4 times in 11 one of the two weak gateways.
Which signal caused the handovers on separate machines is unknown, so the rule applies to their sum.

| option | verdict |
| --- | --- |
| Double the time between handovers | Not built. It delays the reaction to faults that follow each other, and allows several needless handovers first. |
| Return the leadership if commits became slower | Not built. Each mistake then costs two handovers. |
| A higher fixed margin | Not built. It delays the detection of loss on idle clusters too. |
| **Tolerate four times the leader's own past peak for 5 s, up to the duration of an election; select the fastest follower** | Chosen. A leader whose peaks are below 5 ms reacts as before. |

Three alternating runs of 70 s at 4,000/s. The two changes were measured only together, and no other multiplier was tried.

| rule | handovers for slowness | to a weak gateway | campaigns | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 3, 6, 2 | 1, 3, 0 | 2, 8, 4 | 95, 139, 97 | 1,923; 3,032; 2,148 |
| after | 1, 1, 0 | 0 | 0, 2, 11 | 55, 75, 79 | 894; 1,397; 1,984 |

**One needless election in 30 minutes is not shown.** Campaigns remain, after a leader's stall outlasts the failure timeout, and several can follow within a second. Before the change, three of the eleven handovers also timed out into one.

`slow-machine` with 300 signers at 400/s met all eleven limits in one run with the new rule. The leader was replaced after 0.05 s under delay or a starved CPU, and after 0.8 s under loss or a slow disk.
With twelve faults of the leader, 9 s apart, both rules took 0.04 to 0.06 s for delay and CPU, and 0.77 s for the disk.

### Loss is often noticed late

Repeated faults showed that 5% loss misses the limit of 1 s with either rule. Seconds until the handover, in the order of the runs:

| rule | |
| --- | --- |
| after | 1.08, 0.88, 1.08, 1.36, 1.01 |
| before | 0.64, 0.91, 0.57, 1.36, 0.89 |
| after, beside 15 busy cores | 0.53, 1.56, 0.80, none in 3 s, 1.98, 1.53, 1.11, 2.22, 1.04, 1.20 |
| before, beside 5 | 1.07, 1.09, 0.81, 1.32, 0.64, 0.84, 1.05, 1.29, 2.19, 1.57 |
| after, with ticks of 15 to 20 ms | none in ten faults of 3 s |

The runs with the new rule are slower, and the first has no trace. In the third, the time passed before the second loss was counted. In the last, the leader never counted as slow, so the new rule was not reached.
A heartbeat does not count as lost while the receiver's ticks are late, so **gateways whose CPUs are contended do not notice loss.** What delayed the ticks in that run is unknown.
By construction, one counted loss in a leader's past also raises the number that causes a prompt handover from two to four, for 30 s.
