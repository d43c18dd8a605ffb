# Where the time goes with batches and classes

This follows [the first table](where-the-time-goes.md), which has the limits: 83 ms for a single request and 100 for a release. All runs have 4,000 groups, 2,500 signers with their data on a RAM disk, and the `release` profile. Times are in milliseconds.

## Against 0.3.0

0.3.0 with the lab's bulk scenario, and 1563d64, ran alternately on 32 otherwise idle CPUs of an AMD Zen 3 without IFMA. Steal was at most 0.14%. No run broke a promise.

| scenario | figure | 0.3.0 | 1563d64 | limit |
| --- | --- | --- | --- | --- |
| `zone-loss-wave` | p99 | 273, 385, 282 | 177, 165, 153 | 120 |
| | p99.9 | 420, 679, 417 | 356, 257, 226 | 330 |
| | slowest release | 1,476, 1,650, 1,177 | 634, 466, 449 | |
| | slowest exclusion | 3,867, 3,862, 3,858 | 712, 753, 196 | 1,000 |
| | CPU per signature | 23.6, 23.3, 23.3 | 17.6, 17.9, 17.4 | |
| | of that, the gateways | 3.5, 3.4, 3.4 | **4.1, 4.2, 4.1** | |
| `wave`, 40 s | p99 | 135, 146, 137 | 111, 110, 111 | 95 |
| | slowest release | 499, 599, 648 | 260, 275, 275 | 200 |
| | slowest exclusion | 2,607, 2,602, 2,603 | 200, 190, 204 | 240 |
| | CPU per signature | 19.2, 19.5, 19.0 | 13.9, 13.6, 14.3 | 0.7 times |
| | largest signer, MB | 22, 21, 22 | **26, 26, 26** | 32 |
| `bulk`, 15 s | signed/s | 3,710, 3,832, 3,952 | 10,701, 11,030, 10,394 | 1.7 times |
| | CPU: signers + coordinators + gateways, run 2 | 6.71 + 0.68 + 0.34 | 2.18 + 0.32 + 0.17 | |
| | largest signer, MB | 13, 13, 14 | **67, 59, 56** | 32 |

Bold figures got worse. Saturation with single requests was not measured. With IFMA, short runs on a shared machine gave [1.5 times](batch-arithmetic.md) in bulk, against a target of 2.5.

## At aa18607

One run of each on 32 CPUs of a Zen 5 with IFMA. Compilers ran beside `region-wave`.

| `zone-loss-wave`, single requests | limit | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| call to first attempt | 1 | 3 | 4 | 15 | 86 |
| to the start of the winning attempt | 0 | 0 | 0 | 0 | 121 |
| to the arrival of its last share | 80 | 81 | 83 | 87 | 110 |
| to the client | 2 | 3 | 5 | 17 | 156 |
| **whole wait** | 83 | 87 | 91 | 128 | 239 |

| packages of releases | half | 90% | 99% | last |
| --- | --- | --- | --- | --- |
| call to first attempt | 38 | 95 | 194 | 194 |
| to the arrival of its last share | 115 | 144 | 222 | 228 |
| to the client | 53 | 97 | 174 | 200 |
| **whole wait**, against 100 | 190 | 331 | 331 | 331 |

| cores | user | kernel | threads waiting for a CPU | the busiest node |
| --- | --- | --- | --- | --- |
| 5 gateways | 2.7 | 1.7 | 0.9 | 1.13 |
| 5 coordinators | 1.1 | 0.8 | 0.8 | 0.49 |
| 2,500 signers | 7.6 | 1.9 | 4.9 | 0.05 |

The machine was 48% idle, with 1.4% steal, and the gateways' shared disk was 57% busy.

| the slowest 1%: late phase | beside a release | at a fault | after a bad or withheld share | no known event |
| --- | --- | --- | --- | --- |
| call to first attempt | 142 | 42 | | 31 |
| to the start of the winning attempt | 6 | 6 | 39 | 75 |
| to the arrival of its last share | 2 | | | |
| to the client | 64 | 50 | | 80 |

| scenario | result |
| --- | --- |
| `wave` | p50 86, p99 98, p99.9 172; slowest release 266; exclusions within 173 |
| `bulk-wave` | Backfill alone 15,984/s, and 8,711/s beside the wave, which is 58% of the spare rate against a target of 85%. The live p99 rose from 99 to 140, or 1.43 times against 1.25. No 429. |

| `region-wave` | p50 above the floor | p99 above it | added wait | for new clients | at the return |
| --- | --- | --- | --- | --- | --- |
| target | 15 | 60 | 1,000 | 1,000 | 300 |
| outside the faults | 11 | 38 | | | |
| a degraded region | 12 | **133** | **1,756** | **1,084** | 217 |
| a lost region | 11 | **223** | 986 | 751 | 146 |
| a split | 10 | 30 | 472 | 186 | 106 |

## What stands in the way

1. **The gateways.** Signing itself now takes 87 at the p99, and three in four of the slowest requests are late on the way into or out of the registry, half of those beside a release. The gateways' CPU time in the waves rose by 14 to 21%, which was not profiled.
2. **Backfill beside live traffic,** on one machine and [between regions](three-regions-on-separate-machines.md). Live requests are delayed well before the machines are full.
3. **A signer's work around the cryptography,** about 50 of the 115 µs of a share in bulk, and a lone round, which is no cheaper than before with IFMA.
4. **A degraded region.** Idle coordinators still select its members; see [the leader's placement](leader-placement.md).
5. **A signer's memory** during a backfill.
