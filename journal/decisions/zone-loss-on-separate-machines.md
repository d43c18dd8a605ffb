# Zone loss on separate machines

T14, T6 and T16 at `80ba604`, alternating with the release `61f9eda`, with real partitions, power loss, delay and packet loss.

| target | result at `80ba604` |
| --- | --- |
| T14 | p99 138 to 145 ms, against 556 to 870 ms. One run of three misses by 0.8 ms. p99.9 is met. |
| T6 | Met for partitions, power loss and paused machines. One paused zone of three misses by 4 ms. |
| T16 | Met: at most 1.11 times the control's p99. |
| capacity | In single runs, p99 is 386 against 172 ms at 9,000/s, and 157 against 207 ms at 6,000/s. Signers use 33 to 44% more CPU. |

## Method

- **Hardware.** 24 virtual machines: 5 gateways of 8 cores as 2 + 2 + 1 over three zones, 2 coordinators of 4 cores per zone (all AMD EPYC, Zen 5),
  2,500 signers on 12 machines of 8 cores with real disks, and a load machine. Two thirds of the signers are 80 ms away.
- **Noise.** Traffic passes through tunnels that use the machines' own cores and add about 3 ms to each round trip (medians of 1.8 to 3.7 ms). The MTU is 60,000 bytes.
  In the runs with faults, the worst gateway lost 0.04 to 1.7 cores to steal, and the worst signer machine 0.1 to 1.7.
- **Load.** 4,000 groups at 900/s through `scripts/measure/lab-machine`, with records. Each build uses its own load generator; the release's lab was extended only by the newer fault actions.
  The command line and the Python client were not timed.
- **Runs.** Seeds 1, 2 and 3, in that order in each table cell. No run was repeated or dropped. The release's first T6 run preceded the T14 runs.
  Every request was signed, and the history checker found no broken promise in any run.
- **Leaders and times.** Before the warm-up, leaders were paused until a gateway of zone 0 led. The logs give the leader at each fault, and an ICMP probe every 25 ms gives the
  times of partitions, power losses and delays. The clocks differed by up to 190 ms, so exclusion delays are not reported. Latencies use one clock.

## T14: the zone-loss wave

The leader's zone is partitioned from all other machines at 30 s for 15 s. The p99 limit is 120 ms plus the excess of the control's median over 80 ms; the p99.9 limit is 330 ms before that allowance.
Times are in ms.

| build | seed | partition, s | p50 | p99 | p99 limit | p99.9 | maximum | control p99 | slowest release | attempts per signature |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `80ba604` | 1 | 31.3 to 45.0 | 99.8 | 138.3 | 138.8 | 248 | 396 | 126 | 538 | 2.27 |
| `80ba604` | 2 | 30.0 to 45.0 | 103.8 | 140.3 | 144.2 | 231 | 419 | 130 | 550 | 2.23 |
| `80ba604` | 3 | 30.1 to 45.1 | 107.4 | **145.2** | 144.4 | 251 | 498 | 130 | 521 | 2.24 |
| `61f9eda` | 1 | 30.0 to 44.9 | 96.1 | 668 | 135.6 | 1,258 | 1,355 | 116 | 594 | 1.45 |
| `61f9eda` | 2 | 30.3 to 45.0 | 98.2 | 556 | 137.9 | 1,248 | 1,409 | 120 | 561 | 1.43 |
| `61f9eda` | 3 | 30.0 to 45.0 | 103.0 | 870 | 143.4 | 1,328 | 1,489 | 125 | 570 | 1.44 |

The first partition began 1.3 s late, and that run met its limit by only 0.5 ms. So p99 is at the limit, with no margin.

In the missed run, the p99 by second was 335 and 282 ms at the loss, 239 ms when the equivocation began, and 157 and 169 ms at the return. The median rose from 103 to 116 ms for the
whole partition, which it did not in the other two runs. All three remaining gateways must then acknowledge each commit, and one of them lost 0.9 cores to steal. That is the likely cause; it was not isolated.

Outside the fault, `80ba604` is slower than the release: the control's p99 is 5 to 10 ms higher. It makes 55% more attempts, and the signer machines used 23 to 24 cores against 16 to 18.

## T6: one machine or zone

A run of 85 s has eleven faults, 7 s apart. A partition lasts 3 s (one lasted 4 s). A machine restarts 2 s after a power loss, and answers with resets after about 0.5 s.
The schedule was fixed, so it hit several gateways and two zones in turn; a cell has the worst fault of its kind. Pauses are the lab's SIGSTOP for 2 s, at the end of the T16 runs.
Longest added wait, in ms:

| fault | limit | `80ba604` | `61f9eda` |
| --- | --- | --- | --- |
| leader partitioned | 200 | 155, 140, 160 | 1226, 1225, 1231 |
| follower partitioned | 200 | 101, 137, 121 | 1233, 1236, 1230 |
| coordinator partitioned | 200 | 124, 151, 178 | 306, 324, 269 |
| zone partitioned | 300 | 210, 213, 192 | 1236, 1272, 1229 |
| leader loses power | 200 | 139, 95, 90 | 783, 851, 874 |
| follower loses power | 200 | 120, 99, 86 | 678, 793, 663 |
| coordinator loses power | 200 | 169, 155, 158 | 268, 294, 274 |
| zone loses power | 300 | 204, 195, 170 | 880, 925, 793 |
| leader paused | 200 | 89, 103, 171 | 1241, 1241, 1217 |
| follower paused | 200 | 96, 68, 95 | 1220, 1241, 1242 |
| coordinator paused | 200 | 154, 132, 128 | 265, 297, 278 |
| zone paused | 300 | 218, **304**, 254 | 1263, 1297, 1422 |

The miss is at the pause, not the return: the maxima by second were 403, 208, 114 and 125 ms, and the one election took 11 ms. Each machine paused by its own clock, so a request
may have met the coordinators' loss and the leader's in sequence. That was not confirmed.

A mistake: `--duration-s` also scales a scenario's fault times, which moved the `external` marks of the release's first run. Its figures are the maxima by second over the same windows, less its median of 96 ms.

## T16: one slow machine

Each fault lasts 5 s. Delay and loss apply to what the machine sends. The slow disk is limited to 100 operations/s, and the starved process runs for 20 ms of every 100.
p99 from 1 s after the start, in ms; the limit is 1.25 times the control:

| fault | `80ba604` | `61f9eda` |
| --- | --- | --- |
| control | 104, 107, 116 | 108, 100, 130 |
| leader, 100 ms of delay | 108, 103, 120 | 622, 666, 650 |
| follower, 100 ms of delay | 108, 103, 123 | 403, 413, 390 |
| coordinator, 100 ms of delay | 106, 104, 126 | 101, 100, 110 |
| leader, 5% loss | 109, 106, 109 | 302, 356, 656 |
| follower, 5% loss | 115, 103, 122 | 273, 286, 274 |
| coordinator, 5% loss | 111, 108, 117 | (246), 103, 198 |
| leader, slow disk | (110), 107, 115 | (543), 101, 113 |
| follower, slow disk | 114, 108, 117 | 178, 176, 442 |
| leader, starved CPU | 108, 106, 116 | 201, 228, 233 |
| follower, starved CPU | 108, 103, 114 | 240, 196, 243 |
| coordinator, starved CPU | 106, 102, 114 | 116, 181, 129 |

Figures in parentheses measure another fault than the row's. At `80ba604` the slow disk hit a follower. At `61f9eda` the follower's packet loss stayed on through both windows, and the
coordinator's was never applied.

A delayed or starved leader was replaced by an election within 0.3 s. With packet loss or a slow disk it handed over within 0.9 s. One more handover had no injected cause: it came 1.2 s after
an election, in the run with 1.7 cores of steal on a gateway.

## Capacity

Steady load for 15 s, one run each. CPU is user and system time of the nodes' processes, in ms per signature. `scripts/measure/lab-machine` keeps the records on in a timed run, even with
`record=false`, so both builds' figures include their cost.

| rate | build | p50 | p99 | gateways | coordinators | signers | attempts per signature |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000/s | `80ba604` | 106 | 144 | 1.78 | 0.94 | 6.70 | 1.02 |
| 3,000/s | `61f9eda` | 100 | 115 | 1.96 | 1.01 | 5.05 | 1.01 |
| 6,000/s | `80ba604` | 118 | 157 | 1.12 | 0.75 | 5.91 | 1.02 |
| 6,000/s | `61f9eda` | 140 | 207 | 1.01 | 0.64 | 4.10 | 1.01 |
| 9,000/s | `80ba604` | 149 | 386 | 0.82 | 0.67 | 5.49 | 1.10 |
| 9,000/s | `61f9eda` | 121 | 172 | 1.00 | 0.63 | 4.05 | 1.03 |

The latencies are noisy: a gateway lost up to 2.6 cores to steal, and the release was slower at 6,000/s than at 9,000/s. But the run with a p99 of 386 ms had the least steal of the six.
The signers' CPU time is 33 to 44% above the release's at every rate, which the attempts do not explain. It was not profiled, so the share of the lab's records in it is unknown.
These runs show no progress toward T4 or T5.

## T14 again, at `23c1093`

The same layout, on EPYC machines with IFMA. A gateway lost up to 0.7 cores to steal, and a signer machine 1.8. The partition lasted from 30 to 45 s. Every request was signed, and every promise held.

| build, in the order of the runs | seed | p50 | p99 | p99 limit | p99.9 | maximum | control p99 | slowest release | attempts per signature |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `23c1093` | 1 | 100.4 | **163.3** | 139.4 | 248 | 421 | 143 | 634 | 1.77 |
| `61f9eda` | 1 | 96.5 | 652 | 135.5 | 1,273 | 1,388 | 131 | 536 | 1.44 |
| `23c1093`, with the leader outside the zone | 2 | 97.6 | **138.9** | 138.1 | 222 | 327 | 133 | 561 | 1.77 |
| `23c1093` | 3 | 100.8 | **164.6** | 137.6 | 229 | 335 | 129 | 514 | 1.77 |

With seed 2, pausing leaders never made a gateway of that zone lead, so that run is easier than T14. The two valid runs miss p99, and are about 20 ms worse than `80ba604`, which made 2.2 attempts per signature.
Those builds ran on different machines, so the cause is not established. T6, T15 and T16 were not run on separate machines at this commit. `gateway-capacity.md` has its capacity.

## All four targets at `6f1aa23`

The same layout, with a further machine for `scripts/measure/time-clients.py`. *Paced* is `6f1aa23` with the three changes of [zone-return.md](zone-return.md#the-leader-stalled-on-the-catch-up).
The later changes to elections, redialing and the clients were not in it. The victims of a partition dropped their own packets as in `scripts/measure/fleet`, within 17 ms of the schedule.
A gateway lost up to 0.8 cores to steal, and a signer machine 2.1. Every request was signed, and every promise that a run exercised held. Runs with the two other clients kept no node records.

### T14

| build, in the order of the runs | seed | p50 | p99 | p99 limit | p99.9 | maximum | control p99 | elections after the loss's | slowest release |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6f1aa23` | 1 | 96.0 | **236.5** | 135.7 | **398** | 562 | 135 | 3 | 551 |
| `6f1aa23` | 2 | 96.5 | **169.1** | 136.4 | 283 | 690 | 121 | 2 | 524 |
| `61f9eda` | 1 | 98.5 | 734 | 136.7 | 1,290 | 1,395 | 119 | | 764 |
| `6f1aa23` | 3 | 99.1 | **199.4** | 138.2 | **538** | 827 | 121 | 3 | 594 |
| paced | 1 | 95.7 | 126.7 | 135.8 | 202 | 338 | 120 | 0 | 517 |
| `61f9eda` | 2 | 92.9 | 713 | 132.5 | 1,242 | 1,341 | 111 | | 587 |
| paced, not valid | 2 | 98.3 | 126.7 | 138.3 | 210 | 383 | 123 | 0 | 492 |
| paced | 3 | 97.5 | 126.4 | 137.8 | 206 | 332 | 121 | 0 | 482 |
| paced | 2 | 96.7 | 125.4 | 137.1 | 212 | 295 | 119 | 0 | 562 |

Two mistakes came from starting a run while the nodes of the last one, with the same seed and so the same keys, were stopping. The invalid run inherited the ban of the equivocating coordinator.
A T16 run of `61f9eda` never became ready and was aborted; that cause is inferred.

The p99 allows about 540 requests over the limit. Joining the clients' history with the records of attempts and shares places them:

| requests over the limit | `6f1aa23` | paced |
| --- | --- | --- |
| all | 1,746, 777, 948 | 413, 367, 355 |
| the return, 45 to 48 s | 682, 346, 512 | 46, 6, 9 |
| the loss, 29 to 31 s | 146, 100, 133 | 89, 90, 83 |
| the first release, 4 to 6 s | 112, 89, 36 | 58, 36, 71 |
| a retry at the same coordinator, at any time | 253, 220, 172 | 188, 187, 139 |

We had suspected the packages that cut-off coordinators hold, and the smaller number of covering sets. It was neither: the return's requests waited before their first attempt or after their last share,
while the leader changed. Two smaller causes remain unexplained. The first release delays commits by up to 80 ms, and the later ones far less. Near 37 s, commits often stall for 50 to 80 ms, perhaps for
the first fsync of the applied state.

### T6

Partitions last 3 s and pauses 2 s. A machine restarts 2 s after its power loss. Power loss hit fixed machines, and leaders were paused beforehand until the intended one led. Parentheses mark a fault that missed the leader.
Longest added wait in ms; the first of three runs is `6f1aa23` without the other clients, and the others are paced.

| fault | limit | Rust client | `frostproof sign` | Python | `61f9eda`, the three clients |
| --- | --- | --- | --- | --- | --- |
| leader partitioned | 200 | 121, 168, 100 | **930**, 62 | 151, 67 | 1230, 3637, 3792 |
| follower partitioned | 200 | 76, 15, 84 | 65, 53 | 2, 77 | 1226, 3669, 3837 |
| coordinator partitioned | 200 | 141, 129, 118 | 22, 105 | 14, 62 | 283, 5, 7 |
| zone partitioned | 300 | 189, 170, 166 | 156, 129 | 113, 63 | 1231, 3591, 3825 |
| leader loses power | 200 | 84, 82, 89 | 55, 61 | 61, 67 | (671, 14, 10) |
| follower loses power | 200 | 81, 88, 73 | 82, 69 | 89, 73 | 735, 4913, 57 |
| coordinator loses power | 200 | 136, 28, 130 | 52, 16 | 9, 5 | 427, 7, 1 |
| zone loses power | 300 | (136), 172, 168 | 81, 121 | 71, 91 | 850, 807, 811 |
| leader paused | 200 | 88, 90, 88 | 79, 57 | 86, 66 | 1233, 744, 752 |
| follower paused | 200 | 90, 88, 87 | 120, 98 | 122, 67 | 1221, 2155, 2136 |
| coordinator paused | 200 | 137, 153, 139 | 13, 66 | 11, 59 | 289, 261, 5 |
| zone paused | 300 | 165, 188, 155 | 106, 127 | 114, 58 | 1251, 980, 1039 |

[client-hedging.md](client-hedging.md#items-that-are-unavailable) has the miss.

### T16 and T15

p99 from 1 s into a fault of 5 s, for `6f1aa23` and then paced. The controls were 110 and 116 ms, so the limits are 138 and 145. The release's figures are those of the first series.

| fault | leader | follower | coordinator |
| --- | --- | --- | --- |
| 100 ms of delay | 112, 114 | 108, 106 | 112, 124 |
| 5% loss | (99), 127 | 120, 122 | 120, 108 |
| slow disk | (101), 133 | 123, 108 | |
| starved CPU | 122, 118 | 112, 106 | 121, 107 |

The leader handed over 0.55 s into its packet loss, and 0.76 s into its slow disk.

T15 is missed, and by more than the release misses it. With 1% loss each way and 10 ms of jitter on the distant links, p99 was 287 and 271 ms over 20 s, and p99.9 362 and 351. The limits are 120 and 135.
`61f9eda` had 229 and 294 ms over 7 s. A lost packet stalls its member until TCP retransmits it, so about 2% of distant shares stall, four times the rate of `intermittent-members`. [lossy-links.md](lossy-links.md) has the profile.
