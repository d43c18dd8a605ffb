# Tens of machines, and 1,000

One machine cannot show what a real network, real partitions and a thousand hosts do to the wave, nor what limits
throughput once signers have CPUs of their own. [independent-check.md](independent-check.md) has the power-loss runs.

## The machines

AMD EPYC (Zen 5, with IFMA) virtual machines. Gateways, coordinators and the load generator have 8 virtual CPUs each,
and share a site with a third of the signers; two more sites are 80 ms away. All traffic passes through user-space
tunnels on the machines' own CPUs. A round trip inside a site takes about 3 ms, and 3 to 16 ms under load; one connection
carried 52 to 183 MB/s. Hosts steal up to 1.4 of a machine's 8 CPUs, and that varies by the minute.
Each run used `scripts/measure/lab-machine` and a new cluster with the full topology.

## The wave (T1, T3, T9, T13)

| machines | commit | seed | p50 | p99 | p99.9 | max | exclusion p99 | ban | slowest release |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 35, smaller (below) | e0048fe | 1 | 135.1 | 244.3 | 305.8 | 433 | 322 | 79 | 849 |
| 38 | 6158903 | 1 | 99.4 | 122.9 | 206.1 | | 235 | 89 | 560 |
| 38 | 6158903 | 2 | 100.7 | 123.4 | 201.7 | | 284 | 118 | 638 |
| 38 | 6158903 | 3 | 99.6 | 128.1 | 205.0 | | 280 | 89 | 569 |
| 1,000, abandoned (below) | 696bbac | 1 | 103 | 194 | 255 | infinite | | | |
| 1,000 | 696bbac | 1 | 98.2 | 191.7 | 302.3 | 3,198 | 358 | 139 | 625 |
| 1,000 | 696bbac | 2 | 106.6 | 201.1 | 340.2 | 3,565 | 444 | 102 | 706 |
| 1,000 | 696bbac | 3 | 97.8 | 189.5 | 248.2 | 399 | 295 | 135 | 659 |

Times are in milliseconds. The history checker passed in every run but the abandoned one.

- **p50 misses its 90 ms everywhere.** Besides the 80 ms, a request makes about five round trips inside the site: from
  the client, to the leader, two commits and the dispatch. At 3 ms each they alone exceed the 10 ms that T1 allows.
- **The first run** had gateways with 4 CPUs and coordinators with 2, and the leader's host stole 1.25 CPUs. Minutes later,
  the same machines gave a median of 98 ms.
- **On 1,000 machines,** 992 single-CPU machines hold two or three signers each. On top of the wave's own faults, 30 of
  them lose power at 25 s, and 15 more are cut off from gateways and coordinators at 40 s; both last to the end of the load.
  A change of the partition takes up to 14 s to reach all machines. All 2,500 signers had connected before the warm-up.
- **p99 is 190 ms there and 125 ms on 38 machines,** so it has moved from one round trip to two, and one run misses by 1 ms.
  Three things differ: the machine count, the extra faults, and `doubt_threshold_ms`, which went from 2,000 to 4,000 between
  the commits (attempts per signature are 1.31 on 1,000 machines). [coordinator-stragglers.md](coordinator-stragglers.md) later separated them. Most single seconds still have
  a p99 near 120 ms, and the others near 190 ms, also before the first machine fails.
- **The waits of over 3 s** fall between 47 and 52 s, when one coordinator is dead, one is banned and 45 machines are gone. Some groups had only nine usable members then ([recovery-times.md](recovery-times.md)).
- **The abandoned run.** At 58.3 s a second member of one group was excluded while four others had no power. Nine members
  cannot sign, so six requests stayed pending, as P2 allows. The script that drove the runs stopped the cluster on a timer
  before the final state was read, so the run has no verdict, and its percentiles come from the client history. In the later
  runs the failed machines return at 59 s, which gives such requests a finite latency.

## Failover (T6)

Longest added wait in milliseconds at 900 requests/s.

| fault | runs | target |
| --- | --- | --- |
| coordinator killed | 222, 105, 218 | 300 |
| coordinator paused | 289, 274, 296 | 1,000 |
| coordinator cut off | 275, 279, 270 | 1,000 |
| leader killed | 280, 282, 335 | 1,500 |
| leader paused | 1,291, 1,264, 1,287 | 1,500 |
| leader cut off | 1,285, 1,298, 1,274, 1,271, 1,295 | 1,500 |

Kills and pauses are three runs of `failover` on 38 machines at 6158903. The load generator verified every signature, but
its digests were not copied before the machines were released, so the history checker did not run. The same mistake lost a
first run with partitions. The second is one run of `steady` on 35 machines at 696bbac, in which a machine was cut off from all
others for 4 s, eight times; it passed the checker. A silent leader probably costs 1.3 s because the load generator
gives up on a silent gateway only after 1 s.

## Capacity (T5)

Three searches at 6158903, with 4 coordinators, 30 signer machines of 4 CPUs and no added delay, found **3,901, 7,381 and 4,886/s**
with p99 <= 100 ms, against a target of 9,000. None held that limit for the following 10 s at 95% of the rate: p99 was 119, 215 and
139 ms. The median is already 24 to 28 ms at 3,000/s and 50 ms at 7,400/s, and one slow 6 s step ends a search: in the first,
4,050/s gave a p99 of 232 ms and 3,901/s then gave 51 ms. At 9,112/s the best p99 seen was 151 ms.

## Throughput against machines

To see throughput and not single stalls, these searches allow a p99 of 500 ms. Each point is one search.

| signer machines | coordinators | signatures/s | what is saturated |
| --- | --- | --- | --- |
| 3 | 8 | 923 | signer machines: 3.6 of 4 CPUs busy, 1.6 of them in the kernel, with 833 processes each |
| 6 | 8 | 2,234 | signer machines: 3.5 of 4 |
| 15 | 8 | 7,709 | signer machines: 3.4 of 4 |
| 30 | 1 | 4,556 | the coordinator machine's tunnel thread, at 0.95 CPUs; the coordinator uses 2.3 of 8 |
| 30 | 2 | 8,470 | the tunnel thread at 0.83, and the leader close to its limit |
| 30 | 4 | 9,112 | the leader |
| 30 | 8 | 12,302 | the leader; coordinator machines use 2.4 of 8 CPUs and signer machines 2.6 of 4 |

Up to 15 machines, throughput grows faster than the machine count, probably because a signer that wakes up finds more work.

**The limit is the gateway leader's state machine, which runs in one task.** With 8 coordinators and another machine as leader,
throughput stopped at 8,800 to 9,500/s, so the last step of the table is within the variation between machines. Two guesses were wrong:

| guess | test | result |
| --- | --- | --- |
| The tunnels' bandwidth | payloads of 200 to 300 bytes, at 14,000/s | 8,245/s |
| The busiest group's limit of requests in flight | uniform groups, at 11,000/s | 6,870/s |

In those overloaded runs no machine had more than 6 of 8 CPUs busy, but one worker thread of the leader reached 0.8 CPUs.
`perf` on the leader at 11,000/s offered, as shares of the whole process:

| where | share |
| --- | --- |
| `LeaderDriver::run`, the one task | 20.6% |
| of which results from coordinators (signature verification: 4.8%) | 9.4% |
| of which outputs | 4.7% |
| of which header reports, ten per signature | 4.2% |
| compaction | 14.1% |
| applying entries | 12.1% |
| across these: `malloc` and `free`; the kernel's preparation of new pages | 16%; 10.6% |

Beyond the limit, throughput falls by about a fifth. [gateway-cpu.md](gateway-cpu.md) has what was changed afterwards.

## The release candidate

A release build of 0c60e9a, on machines of the same kind, taken as they came. Times are in milliseconds.

### 1,000 machines (T13)

The layout and the extra faults are those above: 30 machines lose power and 15 are cut off, a third of each in every site.
The history checker passed in all four runs, each with the records of 2,504 nodes, and every request was signed.

| seed | p50 | p99 | p99.9 | max | exclusion p99 | ban | slowest release | attempts per signature | most CPUs stolen from a gateway, mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, started too early | 101.9 | 3,806 | 4,479 | 11,025 | 2,610 | 161 | 662 | 1.33 | 0.3 |
| 2 | 114.6 | 211.3 | 399.5 | 3,190 | 339 | 26 | 764 | 1.36 | 0.7 |
| 3 | 104.8 | 180.4 | 245.8 | 461 | 1,312 | 79 | 791 | 1.37 | 1.8 |
| 1 | 107.8 | 192.9 | 313.4 | 11,124 | 328 | 98 | 673 | 1.37 | 1.0 |

- **T13 is not better than on 696bbac.** The p99 meets its 200 ms twice and misses by 11 ms once, with the same seed as before.
  The p50 misses in every run, and is 7 to 10 ms higher than on 696bbac. The two commits ran on different machines, so no run
  separates the code from the hosts. After its fifth second, the run with the least steal had medians of 95 to 111 ms.
- **The first run is a mistake of the method.** The start command took 75 s to reach all machines, so the warm-up began while nodes were still starting, and
  had a median of 5.9 s. The measured load's first four seconds drained that backlog. So the seed was repeated.
- **T3 misses with seed 3.** One of 28 exclusions took 1.3 s, 5 s after the power loss, in a group with a member on a dead machine. The coordinator
  found the invalid share after 1.2 s, and the exclusion then took 0.1 s. The share probably waited in the queue of background checks,
  which the dead machines' stalled attempts fill and which drains at 150 shares/s (see [below](#the-slow-exclusion-t3)). The slow exclusion of the first run
  also had a silent member in its group.
- **The waits of 11 s** are from the last two seconds of the load. `group-23` then had four members on failed machines and two cheaters, as in the abandoned run,
  and waited for the machines to return. The waits of 3 s with seed 2 match the groups of [recovery-times.md](recovery-times.md) in time.
- **The extra faults were late.** Power failed at 25 to 30 s, and the cut took effect between 44 and 60 s, against 25 and 40 s in the plan.
  So the cut covered less of the load than intended. Its timing on 696bbac was not recorded this closely.

### 38 machines (T1, T5, T6)

Seeds 1, 2 and 3 of each scenario, on one set of machines. Hosts stole up to 0.8 CPUs from a gateway, as a mean over a run.
The history checker passed in all nine runs. `capacity` keeps no node records, so there it decides only P1, P2 and P7.

| scenario | figure | runs | on 6158903 | target |
| --- | --- | --- | --- | --- |
| `wave` | p50 | 107.6, 102.2, 97.3 | 99.4, 100.7, 99.6 | 90, missed |
| | p99 | 154.2, 124.3, 120.7 | 122.9, 123.4, 128.1 | 200 |
| | p99.9 | 212, 208, 198 | 206, 202, 205 | 600 |
| | exclusion p99 | 223, 303, 255 | 235, 284, 280 | 1,000 |
| | ban | 77, 189, 87 | 89, 118, 89 | 2,000 |
| | slowest release | 829, 552, 593 | 560, 638, 569 | 1,000 |
| `capacity` | signatures/s with p99 <= 100 | 5,266, 6,595, 8,576 | 3,901, 7,381, 4,886 | 9,000, missed |
| | p99 of the next 10 s, at 95% of that rate | 92.7, 105.3, 135.8 | 119, 215, 139 | 100, missed twice |
| `failover` | coordinator killed | 120, 131, 99 | 222, 105, 218 | 300 |
| | coordinator paused | 297, 291, 320 | 289, 274, 296 | 1,000 |
| | leader killed | 240, 243, 246 | 280, 282, 335 | 1,500 |
| | leader paused | 1,244, 1,239, 1,309 | 1,291, 1,264, 1,287 | 1,500 |

T5 is missed. The 10,145/s of [gateway-cpu.md](gateway-cpu.md) came from one search on machines that were selected for low steal,
and did not recur on these. No step collapsed: the worst p99 of any step was 139 ms, and 9,965/s gave 114 ms. But the median at 3,000/s
is now 42 to 47 ms, against 24 to 28 ms on 6158903, so a small disturbance ends a search. The cause is the longer interval between commits
([gateway-cpu.md](gateway-cpu.md#pacing-only-under-cpu-contention)).

## The slow exclusion (T3)

The coordinator's log and the cheater's record show the share sent at 30.26 s and found at 31.48 s. The same coordinator found a later share of
that cheater, in another group, in 84 ms, so it was not stalled itself. The queue's length was not recorded. So the cause was sought in the
virtual-time model of the wave (`coordinator-stragglers.md`), which now reports the time from a round's last reply to each check of its shares.

The guess was right about the queue, but the budget was not the root cause. A complete round costs one verification, while a stalled one cost nine, so
150 shares/s were 17 rounds/s. Paused and withholding signers already used most of that: the run on 1,000 machines made 19,842 verifications, the model about 23,000.

| option | verdict |
| --- | --- |
| A larger budget | Not built. Four coordinators at 250/s reach T7's limit, and the burst after a power loss is several times that. |
| Verifying the nine shares as a batch with random weights | Not built. It needs 28 points, so it saves little, and still is nine checks. |
| **Verifying their sum** | Kept. The share equations add up to the signature's equation, so subtracting the absent members' takes 5 points for one of them. It is charged and counted as one verification per absent member. Only an invalid sum leads to single checks. |

| model, seeds 1 to 3 | delay of a check: p90, ms | p99, ms | verifications | dropped checks |
| --- | --- | --- | --- | --- |
| wave, before | 144, 64, 329 | 640, 65, 968 | 22,803, 24,136, 22,549 | 250, 0, 768 |
| wave, after | 64, 64, 64 | 65, 65, **10,000** | 3,420, 3,348, 3,596 | 31, 0, 36 |
| with failing machines, before | 1,941, 1,738, 1,459 | 2,749, 3,032, 3,313 | 23,829, 25,651, 23,816 | 331, 2, 345 |
| with failing machines, after | 64, 64, 64 | 65, 65, 77 | 3,810, 3,741, 3,804 | 6, 0, 0 |

`reports_a_cheater_without_delay_while_many_attempts_stall` keeps the case. Its slowest check waited 2.6 s before, and must now start within 200 ms.
The wave on 1,000 machines was not repeated.

- **The 10 s** are probably dropped checks, which are repeated when their attempt expires. A group has at most four checks in the queue, and a release that meets a silent
  member stalls hundreds of rounds. A member that cheats only in those rounds is found late. Before, a dropped check was mostly dropped again.
- **The price:** two invalid shares that cancel now go unnoticed in a stalled round too, as they do in a complete one.
- **T7 and T8.** The token buckets are unchanged. On 38 machines, one run of `hub-cheater` made 2,036 verifications in all, so no 10 s averaged over 204/s.
  One of `mixed-cheaters` peaked at 1,658/s. But a scrape over 80 ms took seconds, so that is not the maximum of single seconds. Neither run was given to the history checker.

## Round trips within the site

A request that reaches a follower crosses the site's network twelve times:

| step | one-way trips | can it go? |
| --- | --- | --- |
| client to gateway, and back | 2 | No. |
| follower to leader; the commit index back | 2 | Only if clients choose the leader, which then serves all HTTP calls. Not built. |
| commit of the request | 2 | Yes, by dispatching during the commit. Built and rejected. |
| leader to coordinator, and back | 2 | Only if the leader were a coordinator. |
| coordinator to signers, and back | 2 | No. In the wave this is the 80 ms. |
| commit of the result | 2 | Not under P7. With three replicas, a follower could infer the commit from its own fsync and the leader's, and answer a round trip sooner. Not built: it fails with five, and the leader's read index would lag behind an answer. |

`experiments/early-dispatch` (on ffbefc4) dispatches a request when the leader appends it, and holds its result until the store has accepted that very request.
A prototype of it was switched on and off every 3 or 4 s within one cluster on 38 machines. Medians in milliseconds, without an interval between commits:

| load | at the commit | at the append |
| --- | --- | --- |
| 900/s, signers 80 ms away | 92.7, 92.6, 93.3, 93.6 | 90.3, 91.1, 90.0, 89.8 |
| 3,000/s | 22.3, 24.3, 23.8 | 18.0, 20.9, 16.9 |
| 6,000/s | 28.7, 30.5, 29.6 | 24.9, 27.1, 27.4 |
| 9,000/s | 47.4, 49.2, 53.4 | 43.3, 38.4, 45.0 |

**Rejected,** for the reason in `batching.md`. If the leader loses the entry and the client does not retry, ten organizations have signed a request of which the
gateways have no record. The patch skips reused keys that the leader knows of, but cannot close that gap. It also opens a way to break P1, which it has to guard: a lost entry's id can be
committed with another statement while the first signature is being verified. That is too much for 3 ms at the wave's rate. It passed the gateway's tests, and no fault test was run on it.

## With both changes

The code of c329e97 on 38 machines, built with 16 codegen units. Hosts stole up to 1.3 CPUs from a gateway.

| scenario | figure | runs | target |
| --- | --- | --- | --- |
| `wave`, seeds 1 to 3 | p50 | 108.3, 97.7, 101.5 | 90, missed |
| | p99; p99.9 | 135.6, 119.3, 127.9; 214, 199, 209 | 200; 600 |
| | exclusion p99; ban | 295, 299, 274; 118, 73, 140 | 1,000; 2,000 |
| | slowest release | 656, 584, 577 | 1,000 |
| `capacity`, seed 1 three times on one cluster | signatures/s with p99 <= 100 | 10,345, 6,595, 7,109 | 9,000, missed |
| | p99 of the next 10 s, at 95% of that rate | 275.9, 55.8, 85.6 | 100, missed once |

The history checker passed in the waves, and was not run on the searches.

**The wave's median is unchanged, and the commit interval never was its cause:** 900 requests/s are below the rate at which it starts. Switching the interval off
at that load gave 93.0 to 93.4 ms against 92.6 to 93.6. That was on a quieter set of machines, which still missed 90 ms without any fault. On that set, 9,000/s had a p99 of 74 to 85 ms in slices of 2 s,
with or without the interval. So the hosts decide whether T5 is met there.
