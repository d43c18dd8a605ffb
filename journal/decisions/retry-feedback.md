# Timeouts that follow the queueing

## Problem

The rebuilt coordinator was far worse than 0.1.0 when signers were short of CPU, and a backlog after an outage took 20 to 36 s ([isolation.md](isolation.md#the-stall-after-an-outage)).
We suspected covering sets, probes and the nonce pools. Reading every node's counters once a second showed something else. With 120 signers on two CPUs at 500 requests/s, there were 0.06 extra
sets and 0.02 probes per request, but 4.4 timeouts and 0.74 retries and fallback attempts. While that lasted the cluster signed 330 a second. The same CPUs sign 700.

All real runs here are on a few pinned CPUs of an AMD Zen 5, with compilers on the others, the signers' data on a RAM disk and 80 ms to two thirds of them.

## The coordinator

No test had this collapse, because each modelled signer had its own CPU. With 150 signers in round-robin order on two CPUs (`tests/saturation.rs`), the coordinator collapses without any gateway.
Each row adds to those above it. Cells are p99 in seconds, and retries and fallback attempts per request. The backlog is 700 requests beside 120/s, on CPUs a quarter as fast.

| change | 700/s | 850/s | 1,000/s | backlog |
| --- | --- | --- | --- | --- |
| none | 14.4; 1.06 | 20.5; 1.06 | 22.1; 0.86 | 91.8; 5.11 |
| An expired timeout is extended to the current margin. A burst causes its queueing only after its timeouts are fixed. | 14.3; 1.08 | 20.3; 1.02 | 24.2; 0.86 | 89.8; 4.99 |
| Members with a queue are samples too. Under load, hardly any other is left. | 6.2; 0.31 | 20.0; 1.05 | 25.0; 0.97 | 89.9; 4.99 |
| The margin may exceed a second. | 6.6; 0.32 | 12.9; 0.61 | 18.0; 0.59 | 18.8; 0.68 |
| A member that keeps answering gets a margin for each preceding round, in place of a constant 9.6 ms. | 0.64; 0.00 | 6.1; 0.01 | 12.1; 0.30 | 15.6; 0.17 |
| Selection weighs a queued round by a tenth of the margin, in place of 0.9 ms. The random term grows with the margin, and had hidden the queues. | 0.39; 0.00 | 1.4; 0.00 | 7.7; 0.00 | 15.7; 0.17 |
| Only extensions exceed a second, and only if the last eight samples confirm it. Otherwise an idle cluster would keep the margin of a past overload. | 0.42; 0.00 | 1.3; 0.00 | 7.6; 0.00 | 16.3; 0.18 |
| No retry while the current margin explains the timeouts that expired before the first reply. | 0.41; 0.00 | 1.5; 0.01 | 8.1; 0.00 | 12.9; 0.07 |
| Covering is shed by a twelfth of the margin, if that exceeds the median. The two are equal for exponential delays. | 0.40; 0.00 | 1.2; 0.00 | 7.6; 0.00 | 12.6; 0.05 |

The first change shows below the capacity: at 500/s, p99 fell from 438 to 210 ms. So does the last: 127 to 114 ms at 300/s in the model, and with real processes at 350/s, 186 and 133 ms against 219 and 164.

| rejected | why |
| --- | --- |
| A backoff of six margins before a retry outside the budget | It turned fallback attempts into retries: 14.8 against 15.7 s for the backlog. |
| Shedding by a sixth of the margin | Better near saturation (152 and 153 ms in the real runs), but worse on noisy machines with spare CPU: 189 against 180 ms in the model below. |
| The random term of 0.1.0, which ignores the margin | No difference in either model. |
| A congestion window for each link | Not built. A slow policy hook looks like a queue, and one group's stuck packages would fill the window of the others. |

## The gateway

With the coordinator fixed, all nodes on one CPU still started two to three first attempts for each request after an outage. The leader then printed why it repeated each dispatch.
Of about 1,800 requests, it moved 2,300 to 6,200 for a coordinator's silence, and up to 2,200 leases ended.

- **The median latency could not see an overload.** A sample was dropped at its hedge timeout, so no result above three times the median ever entered it. The leases, the silence timeout
  and the earlier experiments with a shrinking window all read that median, which probably explains why those showed no gain. A unit test for the lease led us to it. The sample now stays.
- **A lease** is computed again at its expiry.
- **The silence timeout** is at least twice the longest recent stall that most coordinators have had. One coordinator or one zone cannot raise it, and an outage does not count.

The longest wait in seconds, with all nodes on two CPUs at 300/s and all coordinators killed for 3 s. The builds ran in a mixed order.

| build | longest wait |
| --- | --- |
| before | 18.6, 20.6, 22.2 |
| the coordinator's changes | 14.9, 16.5, 19.1 |
| and the samples | 12.5, 16.7 |
| and the lease | 11.4, 14.6, 17.9 |
| and the common stall (kept) | 9.8, 10.0, 12.8 |
| and a total window that shrinks with the latency | 9.4, 11.4 |
| 0.1.0 | 9.0, 10.3 |

The lease has no gain of its own in these runs, where at most ten ended. On one CPU, 145 to 2,201 ended in the four runs without it. With it, none ended in most runs, and 797 in the worst.
The shrinking window is within the noise, and is not in the product. Nor is a rule that stops hedges while all coordinators are late: it cut them from about 700 to 200 only at a threshold
that ordinary jitter reaches (`experiments/congestion-signals`).

## Against the former build and 0.1.0

Three alternating runs, except in the last row. In the first two rows, 120 signers share two CPUs, and the other nodes two more. The new build also has that day's changes to the signer.

| load | figure | before | now | 0.1.0 |
| --- | --- | --- | --- | --- |
| 500/s | p99, s | 1.1 to 3.1 | 0.23 to 0.45 | 0.51 to 0.60 |
| 700/s | p99, s | 18.5 to 22.1 | 0.37 to 0.77 | 0.57 to 7.6 |
| `large-payload-outage` on two CPUs | longest added wait, s | 10.4 to 15.8 | 7.7 to 10.0 | not run |
| that outage without large payloads, on one CPU at 120/s | longest wait, s | over 60 | 12.3 | 13.1 |

The scenario's limit of 6 s is still missed. Its outage takes 3 s, and a tenth of the signers had not reconnected 3 s after its end. Meanwhile the coordinators report most of the backlog as blocked, and the
circuit breakers release it by doubling. On four of these CPUs the former build took 8.0 s, so the 20 to 36 s need a slower machine.

The full topology at 900/s, on 32 CPUs of another AMD EPYC, in ms. The host took much CPU time from the first run of the former build, whose `steady` had a p99 of 3,769; the table omits that run.
The new build includes other changes to the gateway and the signer.

| scenario | figure | before, two runs | now, three runs |
| --- | --- | --- | --- |
| `steady`, 15 s | p50; p99 | 88.9; 94.1 to 94.4 | 89.1 to 89.3; 95.0 to 95.1 |
| `intermittent-members`, 32 s | p99; p99.9 | 110 to 126; 195 to 214 | 108 to 111; 196 to 223 |
| `zone-loss-wave` | p99; p99.9 | 283 to 298; 474 to 494 | 191 to 212; 345 to 412 |
| | the slowest release | 1,439 to 1,647 | 946 to 1,159 |

`steady` is 0.8 ms slower at p99, and we did not separate which change causes that.

## The tail at 9,000/s is not the coordinator's in a model

On separate machines p99 was 216 to 265 ms against 140 to 189 ([gateway-capacity.md](gateway-capacity.md)). We expected the wider margin and the random term. So we ran both state machines, before the changes above,
with the same noise: 2,500 signers on 18 machines, six coordinators, Zipf-distributed groups and batches every 3 ms (`experiments/noisy-machines`). Cells are p99 in ms.

| noise | 0.1.0 | rebuilt |
| --- | --- | --- |
| none | 90 | 89 |
| The hosts take up to half of a machine's CPUs, 5 ms at a time | 104 | 103 |
| 20 ms at a time | 157 | 155 |
| up to 30%, 50 ms at a time | 190 | 198 |
| up to 30% in 5 ms, and each machine stalls for 20 ms once a second | 120 | 120 |
| and for 100 ms every 10 s instead | 185 | 182 |

The two do not differ, and rare stalls of a whole machine alone add 80 ms, with 0.06 retries per request. Only the new signers wait for their audit log, and there about 140 shared each disk.
So we suspected the disks, and [runs on separate machines](gateway-capacity.md#runs-of-60-s) did not confirm that. At 9,000/s, p99 was 151 to 221 ms on the disks, without a handover, and 161 and 231 ms on tmpfs.
The gap to 0.1.0 did not recur there either. That build had the coordinator's changes above, but also a faster signer and link-time optimization, so the cause remains unknown.
