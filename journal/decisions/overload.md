# Overload

Problem: at three times the capacity, at least 90% of the capacity must still be signed, and the rest refused before it is
acknowledged.

The first saturated runs collapsed. A small cluster with a capacity of 1,569 requests/s signed 596 a second, with up to 4.8
attempts per signature: queueing made honest members look slow, and the retries added to the queues. The coordinator now derives its
timeout margin from the measured queueing delay, extends a timeout while a member keeps answering in order, and earns retries at 5% of
first attempts under overload (`git log crates/coordinator`).

With that, 9,000 requests/s offered to the full topology on 20 cores for 20 s gave 2,664 signatures/s where the same cores had sustained
2,761/s with a p99 of 131 ms, with 1.002 attempts per signature, 79,263 answers of 429 and no missing result. The largest gateway had 833 MB
resident. The gateway dispatched 8% of the requests again, and about half of those were signed twice.

## How much to admit

| option | verdict |
| --- | --- |
| A limit on the estimated queueing delay | Not built. A release of 10,000 packages is a legitimate queue of several seconds, and groups that cannot sign would distort the estimate. |
| Fixed limits, with half reserved for groups that have few pending requests | Chosen. Memory is bounded, and a busy or stuck group cannot lock the others out. |

The price is that under sustained overload an admitted request waits behind up to 32,000 others: 12 s in that run, and longer in
the busiest groups, which get one turn per rotation like any other. `max_pending_requests` trades that wait against the size of a burst.

Smaller dispatch windows would shorten the queues inside the coordinators and avoid most of the repeated dispatches. They were left at
2,048 per coordinator, because deep queues seemed to be the only time that signers get several rounds per wake-up. That was a wrong guess: see
"The dispatch window" below.

## T10 was missed on 0c60e9a

`run overload`, on the full topology. The first row is from an earlier hour with a faster host; the next three alternated.

| commit | machine | capacity/s | signed/s during the load | signed | 429 | no answer within 60 s | median wait | p99 of the send delay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 696bbac | Zen 5 | | 131% of it | 141,012 | 96,175 | 0 | 12 to 18 s in three runs | 5 ms |
| 0c60e9a | Zen 5 | 4,000 | 2,773 (69%) | 280,430 | 76,397 | 1,685 | 37 s | 3.5 s |
| 696bbac | Zen 5 | 3,076 | 2,573 (84%) | 148,752 | 126,833 | 0 | 26 s | 93 ms |
| 0c60e9a | Zen 5 | 3,574 | 2,637 (74%) | 256,368 | 64,459 | 658 | 34 s | 2.9 s |
| 0c60e9a, three runs | Zen 3 | 2,492 to 2,587 | 1,746 to 2,005 (70 to 78%) | 134,450 to 162,644 | 70,021 to 88,698 | 0 | 29 to 35 s | |

The history checker passed in all of them, so no acknowledged request was lost. Part of the drop is the yardstick: capacity rose, and the offered load with it. But
0c60e9a answers only a fifth of the calls with 429, where 696bbac answered 40 to 46%, and that may be a regression.

32,000 pending requests explain a wait of about 10 s, not of 35 s, so most of the excess queues *before* admission. The leads, of which the first two together were the cause:

- A 429 first needs a read barrier, to rule out a stored request with the same key. In the first run of 0c60e9a the gateways answered 14,874 calls with 503, against 4,834 on
  696bbac, and the load generator retries those.
- Each HTTP connection now runs on one thread (`gateway-cpu.md`), which a saturated machine may starve.
- The load generator itself fell 3 s behind, and its pool holds at most 131,072 calls per gateway.

The rest of this entry is from Zen 5 and the full topology, with 12,000 requests/s offered for 20 or 24 s, one run per row, and the gateways' metrics
read every 3 s. The builds had frame pointers and 16 code generation units.

## A lock convoy before every 429

The metrics showed it at once: a 429 took 5.0 s, the same as a 503, so calls were timing out in the read barrier while the log was healthy.

The API shared barriers through a fair asynchronous mutex: a call took the lock, saw that its predecessor's barrier also covered it, and released the
lock. Each release wakes exactly one task, so the lock served one call per thread wake-up. On one runtime that is a hand-over within the same thread. Since
connections have their own threads, it waited for the kernel's scheduler, about 1 ms on the saturated machine.

The replica already serves all queued barriers with one round, so the lock was a second copy of that logic. It was removed.

| | 429/s | time for a 429 | 503/s | signed/s during the load | no answer within 60 s |
| --- | --- | --- | --- | --- | --- |
| with the lock | 1,200 to 3,100 | 5.0 s | 7,000 to 13,800 | 2,072 | 255 |
| without | 7,500 to 10,800 | 0.1 to 0.3 s | 0 | 2,159 | 0 |

## The dispatch window

Throughput had not improved, and the samples showed why: for about 6 s after the overload began, only 800 to 2,300 requests a second finished. The leader had put 8,192
requests in flight, the latency rose from 30 ms to seconds, and it dispatched up to 4,700 a second again. With half of the CPU taken by a
compiler, and the lock still there, that state lasted: 461 signatures/s, with repeated elections.

| requests in flight | signed/s | repeated dispatches/s, after the first 3 s | signers' CPU per signature |
| --- | --- | --- | --- |
| 8,192 | 2,159 | 118 to 4,692 | 5.49 ms |
| 2,048 | 3,170 | 7 to 128 | 4.40 ms |
| 1,024 | 3,112 | 0 to 9 | 4.44 ms |
| 512 | 2,990 | 0 to 2 | 4.47 ms |

| option | verdict |
| --- | --- |
| 512 per coordinator, as in the table | Rejected. The retries of stuck groups could fill the last coordinator, and eight slow groups would block all others. |
| A window that follows the measured rate or delay | Not built. Throughput is flat from 512 to 2,048, and a controller would have to tell queueing from slow policy hooks and distant members. |
| 2,048 in all, without retries, of which a group may hold no more than remains free | Chosen. Slow groups cannot fill it until there are 128 of them; before, 32 could. |

The price is a ceiling of 2,048 requests per signing latency: about 20,000/s at 100 ms, which is above the leader's limit, and 1,000/s if every request takes 2 s.

## Turns

The backlog is now at the leader, sorted by group, so it can be dispatched in a cheaper order. A turn takes several requests of one group, and starts
only when the window has room for a whole turn.

| requests per turn | window | signed/s | signers' CPU per signature | coordinators' | signers' context switches per signature |
| --- | --- | --- | --- | --- | --- |
| 1 | 2,048 | 3,017 | 4.48 ms | 0.79 ms | 10.5 |
| **16** | **2,048** | 3,695 | 3.88 ms | 0.66 ms | 6.8 |
| 32 | 2,048 | 3,602 | 3.86 ms | 0.64 ms | 6.4 |
| 16 | 1,024 | 3,761 | 3.50 ms | 0.57 ms | 5.8 |

The smaller window is no faster within the noise, and would halve the ceiling. Below capacity nothing queues at the leader, so turns change neither T4 nor T5.

## Beyond the scenario

- 9,000/s offered to the nodes on 12 CPUs, about six times their capacity: 1,192 signatures/s, every other call got 429, and none got 503.
- `failover` at 12,000/s for 60 s, with a coordinator and the leader each killed and paused: 2,170 signatures/s with the 80 ms delay, 830 MB in the
  largest gateway, and no acknowledged request lost. 4,779 of 718,692 requests had no result after 60 s.

We did not trace those 4,779, but the rotation explains such waits. It takes 3 to 4 s under this overload, so a group is served 16 requests in that time,
however many it got admitted while there was still room. Giving old backlogs more turns would help them at the expense of every other group. We kept equal turns.

## T10 after these changes

| commit | machine | capacity/s | signed/s during the load | of the capacity |
| --- | --- | --- | --- | --- |
| 0c60e9a | Zen 3, alternating with the next row | 2,400; 2,492; 2,686 | 1,782; 2,151; 2,374 | 74%, 86%, 88% |
| ced9ab8 | Zen 3 | 2,587; 2,686; 2,400 | 2,921; 3,002; 1,322 | 113%, 112%, 55% |
| ced9ab8 | Zen 5 | 3,853; 4,312; 4,648 | 3,851; 4,477; 4,908 | 100%, 104%, 106% |
| ac1d608 | Zen 5 | 4,153; 4,648; 4,648 | 4,664; 4,769; 3,605 | 112%, 103%, 78% |

In the run with 55%, the host took 16% of the CPU, from the second step of the capacity search on. In the run with 78% steal was not recorded; the signers took 3.88 ms per
signature, against 3.34 and 3.43 ms in the other two. No call was left without an answer in any of these runs.

## One channel for all links

The independent check then combined overload with a leader change on separate machines, and the new leader finished nothing for 10 s. Every signer sends its recent headers to
a new leader, and all links had equal turns in one full channel, so the four coordinators got 4 turns in 2,504. They counted as stalled, and their requests were signed again.

Coordinators now have their own channel. Each pass of the driver takes up to 32 signer frames and up to 256 coordinator frames. Strict priority was rejected, because a
coordinator could then keep the reports of its own equivocation out.

We expected that to end the slowdown. It shortened the longest stall from 4.7-17.3 s to 1.9-3.4 s, and showed no gain in throughput: a new leader on a saturated machine
can still stay near 600/s (`independent-check.md`). Not tried:

- a runtime of their own for the driver and the coordinators' links;
- spreading the resent headers over time;
- no failover while all coordinators seem stalled at once, which points at the leader.

### Why the leader stayed slow

We had read it as a cost of being new. But in `independent-check.md` the slow terms nearly all belong to one machine, which lost CPU time to its host, and most leaders
that followed it were as fast as the first. The 490 to 660 kB in its coordinator sockets are about the whole window of 2,048 results, so its rate was the window divided by the time that a result waited to be read.
Those reads queued in one runtime with 2,500 signer links, whose one report a second does not shrink with the throughput.

One run of 0.1.0 on 8 saturated CPUs, with 1,200 signers and 3,000 requests/s, agrees that this runtime starves. Its threads ran for 0.18 s and waited for a CPU for 2.7 s in each second
under the first leader, and for 0.19 s and 3.4 s under its successor. That run recorded no rate per second, so the 44 s themselves were not reproduced.
The leader's task now has a thread of its own, and a slow leader hands over (`failure-detection.md`).

## What is left

Rejecting is not free. At 12,000/s the gateways used 4.3 cores and the load generator 2.6, and about 5,000 of the 17,000 calls a second were repeated
long polls. A profile of the gateways is flat: the allocator has 19%, HTTP/2 13% and store look-ups 11%. A shorter admission queue would remove the polls, but
also refuse bursts that the service can absorb.

## The seconds after a leader's loss

A candidate of 0.2.0 signed 70% of its capacity in the worst 5 s after the leader was killed ([performance-of-0.2.0.md](performance-of-0.2.0.md)). We profiled a smaller cluster:
900 signers and 1,500 groups on 12 CPUs, 6,000 requests/s for 24 s, and the kill at 16 s. The build was `--release`, and other work used 6 to 13 of the remaining CPUs.
Each second we read the CPU time of every role and gateway thread, and the metrics of the gateways and coordinators.

| guess | finding |
| --- | --- |
| Pending requests are dispatched twice | Wrong. The new leader adopted 1,400 to 2,600 requests and repeated at most one dispatch. |
| The window starts slowly, or admission starves the leader | Wrong. In the worst run the coordinators signed 2,163/s before the kill and 2,319/s after it, while the client's rate fell from 2,119/s to 1,429/s. |
| Resent headers occupy the leader | Not seen. The leader threads took 0.14 to 0.2 cores, as before. |
| The killed gateway's restart | Small: 0.6 cores for two seconds, and then the handshakes. |
| **Signed results wait inside the API** | A look-up that returned a signature took 1.3 s before the kill, and 5.3 s at the end of that run. |

A look-up builds its response in a job, since the statement may be large, and a fair semaphore limited those jobs. It assigns a free permit to the oldest waiting call, whose HTTP thread
first has to be scheduled and to run its other tasks. Meanwhile the permit is idle. After the kill, two gateways carry the calls of three. It is the convoy of the read barrier's lock again.

Three alternating runs of each design. Rates after the kill cover 7 s. The look-up's time is the mean of the last 3 s, and includes the wait for the signature.

| design | worst 5 s, signed/s | received/s after the kill | of the coordinators' rate | a signed look-up, s |
| --- | --- | --- | --- | --- |
| the semaphore | 1,975; 2,025; 1,918 | 2,272; 2,536; 2,116 | 84%, 101%, 78% | 3.6, 2.7, 6.3 |
| **workers take jobs from a queue** | 2,001; 2,091; 2,154 | 2,278; 2,884; 2,171 | 98%, 96%, 85% | 1.8, 2.3, 1.9 |
| a waiting look-up retains a small statement (`experiments/retained-statement`) | 1,996; 2,087; 2,430 | 2,455; 2,959; 2,921 | 92%, 102%, 105% | 2.2, 2.4, 2.5 |

One earlier run of each, in that order, had 1,326, 1,917 and 1,572 in its worst 5 s. Both designs remove the convoy. The queue's gain in the worst 5 s is 6%, which is within the host's drift.
The retained statement had the higher rates in the series, and the lower one before it. We chose the queue because it removes the cause for finished requests and batches too. The two were not measured together.

**T10 is not shown to be met.** Only one of four runs with the semaphore had a dip as deep as the full topology's, and that topology was not run again. What remains: on one saturated machine,
the HTTP threads compete with all signers, so a 429 took up to 1.6 s. The leader also changed up to four times in a run besides the kill ([failure-detection.md](failure-detection.md#a-loaded-leader)).
