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
- **Load.** 4,000 groups at 900/s through `scripts/lab-machine`, with records. Each build uses its own load generator; the release's lab was extended only by the newer fault actions.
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

Steady load for 15 s, one run each. CPU is user and system time of the nodes' processes, in ms per signature. `scripts/lab-machine` keeps the records on in a timed run, even with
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
