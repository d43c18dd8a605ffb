# Covering by measured risk, and where the slowest requests wait

## Problem

Covering every distant member took 2.4 attempts per signature, and the wave's p99 was 123 to 150 ms against 104 to 108 for 0.1.0. We blamed the sets' CPU time.
That was part of it. Joining each slow request with the lab's attempt and envelope records showed that most waited *before their first attempt*, in a few bursts.

All runs are single ones on a shared Intel host with IFMA, with the signers' data on a RAM disk. With 24 CPUs, compilers ran on the other eight. Times are in ms.

## The rule

The stall probability is measured in four classes of time since a member's last message. An extra set starts if the expected delay of the members that it omits exceeds a
price. In `wave_model.rs`, over three seeds, with cells of percent over 140 ms and attempts:

| price on idle machines | wave | 0.5% of shares stall at random |
| --- | --- | --- |
| every distant member (`experiments/uniform-covering`) | 0.1; 2.4 | not run |
| **0.3 ms, one service time** | 0.25 to 0.36; 1.7 | 0.24; 2.4 |
| 0.6 ms | 0.44 to 0.55; 1.4 | 0.31 to 0.36; 2.2 |
| 1.2 ms | 0.79 to 0.90; 1.2 | 0.47 to 0.50; 1.9 |

Those three rows also added four times the expected delay to a member's cost in selection. That saved 0.05 attempts, and 16 times saved 0.15 for 0.08 more percent of slow requests.
With real processes, 16 times and a narrower timeout margin gave a p99 of 101 against 99. Both were dropped.

## The bursts

| cause | change | its own effect |
| --- | --- | --- |
| A ban's bundle went to 2,500 signers at once, and held dispatches for 90 ms. | Four signers per millisecond. | Requests 20 ms late that had waited for their dispatch at the ban: 124, then none. |
| All signers dialed a killed coordinator four times within 0.6 s. | Their first backoff is 500 ms. | The same count at the kill: 14, then 6. |
| Cut-off coordinators kept starting fallback attempts, which all arrived with the zone's return. | None while isolated. | 0.039 fallbacks per request, then 0.001. |
| They also started other attempts for every request that they held. | Only the oldest request continues. | The count at the return: 223, then 152. This run also kept a returning coordinator demoted after a late trial. |
| A near member's stall costs a timeout margin. | An extra set once it alone is late. | Such requests that were 12 ms late: 0.57%, then 0.19%, at the same attempts. The p99 did not show it. |

Continuing only the oldest request of all left other groups without a first attempt while all signers were paused, and two equivocation tests timed out on a loaded
machine. Each group's oldest request now continues. The runs here precede that. [On separate machines](zone-loss-on-separate-machines.md#all-four-targets-at-6f1aa23), the second of the return then had 2 to 34 requests over the limit in three runs.

## Runs

| scenario | CPUs | build | p50 | p99 | p99.9 | attempts |
| --- | --- | --- | --- | --- | --- | --- |
| `wave`, 30 s | 24 | 0.1.0 | 84 | 120 | 217 | 1.35 |
| | 24 | risk alone, priced at the queueing delay, with one unexplained stall of the gateways | 87 | 191 | 250 | 1.49 |
| | 24 | a price of 0.6 ms, and the first three changes | 85 | 108 | 195 | 1.42 |
| | 32 | 0.3 ms and four changes | 84 | 99 | 180 | 1.69 |
| | 32 | all five | 86 | 104 | 188 | 1.66 |
| `zone-loss-wave` | 24 | three changes, and the narrower margin | 88 | 196 | 580 | 1.83 |
| | 32 | three changes | 85 | 119 | 233 | 1.88 |
| | 32 | four | 85 | 112 | 191 | 1.98 |
| | 32 | five, with another seed; slow throughout | 91 | 157 | 279 | 1.76 |
| `intermittent-members`, 24 s | 24 | three | 86 | 99 | 179 | 2.00 |
| `wave`, 100/s, Zipf 0.6, round trip 20 | 24 | five | 26 | 50 | 84 | 1.86 |
| `wave`, 500/s, Zipf 1.3, round trip 200 | 24 | five | 207 | 226 | 440 | 1.81 |

## What remains

The wave misses its p99 of 95 and its p99.9 of 160. In the run with 99, 0.49% of the requests took a second round trip: 0.21% for distant stalls, 0.12% for a killed or equivocating
coordinator, and 0.07% for invalid shares. The last two alone exceed 0.1%, and no covering set within one coordinator hides the second.

A release saturates one machine. On 24 CPUs, idle time fell from 14 CPUs to one, and gateway and coordinator threads spent up to half of their time in the run queue. In the zone-loss wave
a release starts in the instant of the zone's return, when signers used up to 26 of 32 CPUs. A scheduler slice of 0.1 ms for gateways and coordinators (`sched_setattr`, set from outside) halved that
wait, and left 0 to 3 late dispatches per release in place of 6 to 24. It was not adopted: it helps only where signers share the registry's machine, and needs `unsafe`.

## Retries under saturation

On separate machines near the signers' capacity, a coordinator started 0.34 retries per request, against a budget of 0.1 and 0.05 for 0.1.0. When a late attempt got its last share, it
had no pending member and so seemed unable to complete. The request retried outside the budget while that attempt was being aggregated. Such an attempt now counts as live.

It also had ten times as many timeouts as 0.1.0, whose margin followed the ninth decile. The margin now does too, up to four times what the median and its deviation give.

Both changes together, at 1,400/s for the first 8 s of a cluster whose 300 signers share five pairs of CPUs. The later build also has cheaper signers. Two runs each:

| build | retries per request | extra sets | p50 | p99 |
| --- | --- | --- | --- | --- |
| before | 0.14, 0.22 | 0.06, 0.14 | 106, 124 | 1,793, 2,250 |
| after | 0.08, 0.13 | 0.12, 0.18 | 91, 98 | 1,001, 1,983 |
| 0.1.0 | 0.01, 0.04 | 0.01 | 85, 89 | 104, 140 |

Retries are near their budget again, but 0.1.0 remains far better here, and that was not profiled. Extra sets still start, probably because the median hides a minority of saturated
machines whose late shares count as stalls. [retry-feedback.md](retry-feedback.md) found the cause, which was the retries.
