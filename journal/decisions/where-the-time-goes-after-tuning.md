# Where the time goes after the second tuning

This follows [the table with batches](where-the-time-goes-with-batches.md). All runs have 4,000 groups, 2,500 signers with their data on a RAM disk, and the `release` profile. Times are in milliseconds. No run broke a promise.

**The waits in one site have not moved.** A signer's memory, the waits in regions and the backfill's rate [beside the wave](what-backfill-delays.md) have improved, and the rate of a backfill alone has fallen.

## Against 0.3.0

0.3.0 with the lab's bulk scenario, and a1d3661, ran alternately on 32 CPUs of an AMD Zen 3 without IFMA. **The host took up to 43% of the CPU time, and more from 0.3.0 in every pair, so the ratios overstate the gain.**

| scenario | figure | 0.3.0 | a1d3661 | limit |
| --- | --- | --- | --- | --- |
| `zone-loss-wave` | steal, % | 43, 10, 13 | 26, 3, 3 | |
| | p99 | 15,319, 681, 817 | 2,118, 184, 180 | 120 |
| | p99.9 | 17,555, 1,043, 1,299 | 2,828, 262, 293 | 330 |
| | slowest release | 17,284, 2,389, 3,520 | 2,078, 447, 889 | |
| | slowest exclusion | 9,867, 3,846, 2,208 | 5,166, 764, 759 | 1,000 |
| | the gateways' CPU per signature | 1.9, 2.8, 2.5 | 2.6, 3.3, 3.5 | |
| `bulk`, 15 s | steal, % | 28, 16, 4 | 14, 6, 1 | |
| | signed/s | 1,340, 2,091, 3,111 | 5,327, 7,144, 8,886 | 1.7 times |
| | largest signer, MB | 13, 14, 13 | 25, 24, 27 | 32 |

One run of `bulk` for each on an idle Zen 5 with IFMA gave 7,629 a second for 0.3.0, 12,975 before this tuning, and 12,340 for 4aeee11. That is 1.6 times, against a target of 2.5. The 5% are probably the cost of [the bound on a signer's memory](signer-memory.md).

## Regions and restarts

Three runs of a1d3661 on the same Zen 3. `region-wave` was shortened to 80 s, so the time after one fault reaches into the next. Its steal was 22, 1 and 1%.

| `region-wave` | p50 above the floor | p99 above it | added wait | for new clients |
| --- | --- | --- | --- | --- |
| target | 15 | 60 | 1,000 | 1,000 |
| outside the faults | 66, 17, 16 | 283, 84, 86 | | |
| a degraded region | 40, 14, 17 | 111, 72, 79 | 1,418, 1,206, 1,128 | 1,020, 921, 1,024 |
| a lost region | 352, 14, 20 | 2,228, 84, 139 | 2,713, 1,045, 1,021 | 2,626, 893, 1,011 |
| a split | 992, 11, 16 | 2,025, 71, 124 | 4,318, 389, 432 | 4,014, 162, 280 |

| `mass-restart`, down for 3 s, with at most 5% of steal | added wait | limit |
| --- | --- | --- |
| all coordinators | 6,725, 6,233, 6,040 | 4,000 |
| a third of the signers | 9,204, 10,265, 7,219 | 4,000 |

## What stands in the way

| target | what stops it |
| --- | --- |
| The p99 with a lost zone | Half of the slow requests fall in the zone's return, which coincides with a release. Paused signers take most of the allowed 1%. See [the timeline](release-timeline.md). |
| A lost or degraded region | [Detection and the election](degraded-regions.md) leave no margin. |
| Mass restarts | Both meet or nearly meet their limit on [small topologies](mass-restarts.md), and miss it when 2,500 signers share one machine. [The trace](mass-restarts.md#the-trace-of-both-cases) finds the lab's serial restart, and that machine's CPU time. |
| The rate with IFMA | [The cryptography alone](signers-in-three-regimes.md) costs as much as the target allows. |
