# Where the time goes

**Question.** Where does the wait go in the waves at full size, and what do the regional and bulk scenarios give on 0.3.0? These runs need 32 idle cores, and one such machine answers it.

**Answer.** With a lost zone, the typical request takes 1.2 to 1.3 times its limit, and the p99 2.7 to 4.9 times. At least 85% of the slowest 1% overlap a release of 500 packages.
The slowest exclusion still takes 3.9 s in half of the runs of the two waves.

## Method

Commit 6a0fe44 and 0.3.0 (cf0da79) ran alternately, three times each, on 32 virtual CPUs of an AMD EPYC. Each used its own lab in the `release` profile, with 4,000 groups, 2,500 signers and 900 requests/s for 60 s.
The signers' data was on a RAM disk. [docs/performance.md](../../docs/performance.md) uses `dist` and a faster machine, so its figures are not comparable. Times are in milliseconds.

```sh
cargo build --release --locked -p frostproof-lab -p frostproof-signer
scripts/measure/show-time-breakdown.py --lab target/release/frostproof-lab --dir /dev/shm/c -- zone-loss-wave \
    --data-root /var/tmp/d --signer-data-root /dev/shm/s --signer-program "$PWD/target/release/frostproof-signer"
```

## The limit

| part | ms | source |
| --- | --- | --- |
| One round trip | 80 | Two thirds of the signers are that far away, and a signature needs 10 of 15. |
| Two commits: the request and its result | 2.2 | [1.1 each](commit-batching.md#options) on three replicas. |
| The cryptography | 1 | 0.35 for a share, with the members in parallel, and an estimated 0.6 at the coordinator. |
| **A single request** | **83** | |
| **A release** | **100** | 17 more: 500 signatures at an estimated 1.06 ms of CPU in bulk, over 32 cores. |

The commits and the cryptography were measured on other machines. The limit allows nothing for a second attempt or a failover.

## `zone-loss-wave` at 6a0fe44

Each cell has run 1, whose p99 is the median, and in parentheses run 3, the worst. The phases' percentiles do not add up.

| single requests | limit | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| call to first attempt | 1 | 6 (6) | 16 (17) | 67 (76) | 178 (301) |
| to the start of the winning attempt | 0 | 0 (0) | 0 (0) | 39 (33) | 543 (740) |
| to the arrival of its last share | 80 | 87 (88) | 103 (105) | 166 (196) | 601 (512) |
| to the client | 2 | 8 (9) | 26 (27) | 93 (123) | 522 (479) |
| **whole wait** | 83 | 103 (106) | 143 (146) | 338 (409) | 794 (910) |
| whole wait in run 2, the best | 83 | 98 | 122 | 226 | 605 |

| packages of releases | half | 90% | 99% | last |
| --- | --- | --- | --- | --- |
| call to first attempt | 53 (52) | 95 (131) | 356 (390) | 360 (431) |
| to the start of the winning attempt | 0 (0) | 319 (342) | 836 (1,042) | 1,492 (1,167) |
| to the arrival of its last share | 455 (535) | 706 (854) | 1,270 (1,311) | 1,594 (1,484) |
| to the client, which waits for the whole release | 340 (396) | 973 (754) | 1,589 (1,339) | 1,699 (1,437) |
| **whole wait**, against a limit of 100 | 869 (1,014) | 1,847 (1,576) | 1,847 (1,576) | 1,847 (1,576) |

### The machines' time

These are means over the whole load, since an open loop has no point at which 90% of the nodes have finished. The killed coordinator is omitted. The lab's delay and records are charged to the signers.

| cores | user | kernel, with sending | threads waiting for a CPU | the busiest node's CPU |
| --- | --- | --- | --- | --- |
| 5 gateways | 1.8 (1.7) | 1.3 (1.3) | 4.4 (4.6) | 0.85 (0.82) |
| 5 coordinators | 1.4 (1.4) | 0.7 (0.7) | 5.4 (5.6) | 0.55 (0.54) |
| 2,500 signers | 14.3 (14.6) | 2.3 (2.2) | 40.7 (43.9) | 0.10 (0.11) |

| % of all CPUs: user | kernel | interrupts | steal | idle | busiest disk, % busy | loopback, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 56.2 (56.7) | 11.6 (11.2) | 3.5 (3.3) | 1.2 (1.8) | 27.5 (27.0) | 53 (52) | 87 (87) |

Every role waits for a CPU longer than it runs, although 27% of the CPU time is idle. That suggests bursts, which these means cannot show.

### Why the last were last

Each of the slowest 1%, about 540 single requests, counts for the phase that exceeds its median most. It counts for a release only if it met no adversary and overlapped no fault's first second at a gateway or coordinator.

| late phase | event | requests | median wait | longest |
| --- | --- | --- | --- | --- |
| to the arrival of the last share | a release | 178 (84) | 379 (475) | 782 (619) |
| to the client | a release | 173 (260) | 406 (500) | 713 (871) |
| call to first attempt | a release | 87 (123) | 387 (490) | 555 (625) |
| to the start of the winning attempt | a release | 73 (57) | 474 (527) | 794 (910) |
| the same | none known (a withheld share) | 15 (8) | 366 (541) | 462 (825) |

In run 2, releases account for at least 459. The zone's loss is not among the five largest rows of any run. The last requests waited behind other work, in every phase.

## Against 0.3.0

The runs are in order. In all twelve, the history checker's 12 promises held.

| figure | `zone-loss-wave`: 0.3.0 | 6a0fe44 | `wave`: 0.3.0 | 6a0fe44 |
| --- | --- | --- | --- | --- |
| wait, p50 | 142, 98, 99 | 104, 99, 106 | 92, 93, 94 | 92, 93, 92 |
| p99 | 672, 249, 294 | 338, 227, 410 | 139, 156, 158 | 157, 151, 145 |
| p99.9 | 1,040, 359, 438 | 538, 335, 591 | 207, 221, 236 | 209, 210, 206 |
| longest | 1,496, 618, 733 | 795, 605, 911 | 1,194, 1,206, 575 | 1,196, 372, 405 |
| p99 between releases | 346, 157, 162 | 190, 162, 186 | 112, 118, 142 | 114, 118, 113 |
| median release | 1,635, 662, 852 | 880, 603, 1,031 | 473, 542, 542 | 473, 462, 476 |
| slowest release | | | 658, 749, 1,046 | 986, 726, 1,037 |
| slowest exclusion | 2,204, 3,832, 3,872 | 260, 767, **3,860** | 3,872, 3,870, 3,691 | **3,867**, 198, **3,866** |
| ban | | | 85, 172, 122 | 120, 105, 153 |
| CPU per signature | 21.8, 23.4, 23.3 | 23.4, 23.6, 23.4 | 19.3, 20.1, 19.9 | 19.6, 20.5, 20.1 |
| attempts per signature | 1.42, 1.72, 1.71 | 1.70, 1.74, 1.69 | 1.69, 1.65, 1.63 | 1.65, 1.67, 1.67 |
| steal, % | **13.6**, 0.5, 0.4 | 1.2, 0.1, 1.8 | 0.1, 0.8, 2.5 | 0.1, 0.6, 0.1 |

No median of 6a0fe44 in this table is above the range of 0.3.0. With a lost zone that is weak evidence: the host disturbed 0.3.0's first run, and two runs of 6a0fe44 are slower than its other two.
The six runs' p99 roughly follows their steal, so they neither show nor exclude a regression. Over both scenarios with start-up and checks, the host counted 3,593 to 3,643 CPU seconds against 3,514 to 3,589: 1.4% more by the medians.

We expected [bound rounds](bound-rounds.md) to remove the slow exclusions, as they did with 20 groups. Three runs of six still have one. The leader still waits for a paused member that the round selected,
which would fit, but these runs' records were not kept.

## What stands in the way

In the order in which to try them. None has been tried yet.

1. **Releases.** The median one takes 6 to 10 times its limit, mostly from its attempts' start onwards. Without the requests that overlap one, the p99 is 162 to 190 in place of 227 to 410. Make a batch cheaper in every role, and serve single requests ahead of it.
2. **The signers' CPU time.** They use 76% of the nodes' CPU time, at 1.7 attempts per signature. On one machine that also delays the gateways and coordinators: with 0.2.0, [separate machines](zone-loss-on-separate-machines.md) had a p99 of 125 to 127. Cheaper shares and fewer attempts both reduce it.
3. **The way into and out of the registry.** The first and last phases take 6 and 8 at the median, against 3 together. Measure first how much of that is the wait for a CPU, and how much the shared disk.
4. **The slowest exclusion.** One wave of 69c59ee with 6% cheaters, on another machine, had 177 exclusions. All four above 400 ms (0.7 to 2.3 s) had a paused *selected* member, and ended within 90 ms of its return.
   The 27 beside only paused bystanders took 170 to 393 ms. Two of the four members had been paused for over 1.5 s when they were selected, so selection could avoid those. The exclusions of 3.9 s were not traced themselves.

## Regions and bulk on 0.3.0

These are the first full-size figures of [these scenarios](region-and-bulk-scenarios.md): cf0da79 with the scenarios added, the `dist` profile, one run each, on 32 virtual CPUs of an AMD Zen 4 with the signers' data on a RAM disk.
Steal was 7% in `wave` and 12% in `zone-loss-wave`, whose p99 were 120 and 186. It was not measured in the runs below. No promise was broken, but the bulk scenarios keep few records and exercise only three to five.

| `region-wave` | p50 above the floor | p99 above it | added wait | for new clients | at the return |
| --- | --- | --- | --- | --- | --- |
| target | 15 | 60 | 1,000 | 1,000 | 300 |
| outside the faults; floor 200 | 169 | 430 | | | |
| a degraded region; floor 200 | 53 | 609 | 1,924 | 1,048 | 337 |
| a lost region; floor 420 | 260 | 513 | 2,211 | 1,267 | 710 |
| a split; floor 200 | 123 | 222 | 403 | 303 | 284 |

The whole run has a p50 of 339 and a p99 of 1,221. The nodes used 10.5 cores, so the machine was mostly idle.

| scenario | figure | 2,500 signers | 15 signers |
| --- | --- | --- | --- |
| `bulk` | signed/s | 6,784 | 5,332 |
| | CPU per signature: signers + coordinators + gateways | 2.75 + 0.37 + 0.29 | 2.61 + 0.48 + 0.41 |
| | cores used | 22.8 | 18.3 |
| `bulk-wave` | backfill, signed/s: alone; beside the wave | 3,788; 2,921 | 3,924; 3,090 |
| | the wave's p99: before; during the backfill | 116; 510 | 168; 566 |
| | target during the backfill | 145 | 210 |

## A machine that decided nothing

A second such machine had 15 to 29% steal in three of its four runs, and 9% in the other. The waits follow the steal, so these figures say nothing about either commit's speed.

| scenario | commit | steal, % | p50 | p99 | p99.9 | CPU per signature | slowest exclusion |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `zone-loss-wave` | ee89d75 | 28.7 | 151 | 811 | 1,109 | 17.5 | 868 |
| | 0.3.0 | 15.6 | 101 | 283 | 428 | 18.9 | 3,859 |
| `wave` | ee89d75 | 14.6 | 93 | 158 | 239 | 15.7 | 213 |
| | 0.3.0 | 8.8 | 89 | 134 | 195 | 15.6 | 3,872 |
