# Performance of release 0.4.0

The runs behind [the manual's figures](../../docs/performance.md). Three series ran on three fresh virtual machines, each with 32 CPUs of an AMD Zen 3 without IFMA, built in the `dist` and `dist-signer` profiles.
The signers' data was on a RAM disk. Times are in milliseconds. *Steal* is the percentage of the CPU time that the host took during the whole run, with its start. No run reported a violation.
`bulk`, `capacity`, `bulk-wave`, `overload`, `isolation` and `footprint` keep no records of the nodes, so there only the client's checks apply.

0.3.0 is cf0da79 with 94cf736 cherry-picked, which gives its lab the bulk load.

## First series: 22f627d0 against 0.3.0

The releases alternated, with seeds 41, 42 and 43 in that order.

| scenario | figure | 0.3.0 | 22f627d0 |
| --- | --- | --- | --- |
| `wave` | steal | 0.2, 0, 0 | 0, 0, 2.1 |
| | p50 | 91.4, 90.4, 90.6 | 88.6, 88.3, 90.4 |
| | p99 | 146, 133, 131 | 103, 108, 124 |
| | p99.9 | 209, 201, 200 | 177, 175, 188 |
| | longest wait | 1,188, 459, 844 | 246, 320, 293 |
| | median release | 502, 420, 451 | 220, 229, 255 |
| | slowest release | 570, 671, 545 | 243, 324, 275 |
| | median exclusion, of 29 to 33 | 185, 179, 180 | 175, 174, 178 |
| | slowest exclusion | 4,186, 4,114, 3,285 | 4,185, 178, 200 |
| | ban | 104, 100, 134 | 36, 29, 60 |
| | CPU per signature | 19.5, 18.4, 18.7 | 13.3, 12.9, 14.4 |
| | of which the gateways | 2.55, 2.33, 2.40 | 2.29, 2.29, 2.43 |
| | the coordinators | 2.05, 1.93, 1.97 | 1.73, 1.68, 1.89 |
| | the signers | 14.9, 14.2, 14.3 | 9.25, 8.92, 10.0 |
| | largest gateway, MB | 360, 368, 366 | 426, 431, 438 |
| | start, s | 8.9, 7.4, 8.5 | 9.4, 9.2, 9.0 |
| `zone-loss-wave` | steal | 0.1, 0.1, 0 | 0.1, 0, 1.2 |
| | p50 | 97.4, 94.7, 94.7 | 90.1, 89.7, 92.2 |
| | p99 | 324, 248, 253 | 167, 170, 189 |
| | p99 outside the fault | 184, 198, 195 | 113, 122, 133 |
| | p99.9 | 470, 382, 392 | 267, 252, 292 |
| | longest wait | 1,566, 947, 953 | 444, 407, 423 |
| | slowest release | 1,331, 965, 1,078 | 510, 456, 752 |
| | slowest exclusion | 4,205, 4,117, 3,285 | 1,028, 192, 344 |
| | CPU per signature | 23.2, 22.9, 22.8 | 16.8, 16.2, 17.9 |
| | start, s | 10.5, 10.2, 9.6 | 14.0, 13.0, 18.1 |
| `bulk`, 25 s | steal | 0, 0, 0.1 | 0, 0, 0.1 |
| | signed/s | 3,755, 3,385, 3,426 | 10,192, 10,683, 9,634 |
| | CPU per signature | 7.65, 7.49, 7.79 | 2.84, 2.71, 3.04 |
| | largest signer, MB | 12.1, 11.4, 13.0 | 25.2, 26.0, 24.9 |
| | start, s | 7.1, 7.3, 7.6 | 7.7, 7.6, 8.2 |
| `capacity`, steps of 5 s, then 10 s at 95% | steal | 0, 0.2, 0.1 | 0, 0.1, 0.1 |
| | capacity | 2,140, 2,140, 2,140 | 3,486, 3,486, 3,234 |
| | p99 at that step | 30, 34, 53 | 91, 96, 70 |
| | the next step's rate | 2,222, 2,222, 2,222 | 3,619, 3,619, 3,357 |
| | its p99 | 216, 205, 221 | 106, 109, 108 |
| | CPU per signature | 10.3, 10.5, 10.7 | 6.70, 6.77, 7.29 |

**The capacity ratio may be overstated.** The search starts at 3,000/s, which overloads 0.3.0, and its step at 2,222/s came directly after that. It then had a p99 of only 30 to 53 at 2,140/s, so its capacity could be higher.
The ratio of the CPU times, 1.47 to 1.55, is the safer figure, and puts the target of 1.5 within the noise.

## Second series: 566d1218 with 429cd2ce's changes to the lab

The host took much of the CPU time from the sixth run on, so the third series repeated what it could. The series reached its time limit before a third run of three scenarios, and before `time-editions.py`. The seed is 44 unless stated.

| scenario | steal | figures |
| --- | --- | --- |
| `wave` of b9cb0eb, the first working version, in its `release` profile and with all data on a RAM disk | 0.1 | p50 88.4, p99 145, p99.9 211; slowest release 915; slowest exclusion 336; CPU 18.4 |
| `wave` | 0 | p50 88.2, p99 119, p99.9 179; slowest release 314; slowest of 36 exclusions in responsive rounds 227, and 1,629 in the one with a silent member; CPU 13.7 |
| `mass-restart`, seeds 44 and 45 | 0, 0 | added wait: coordinators 7,700 and 6,332; signers 5,439 and 5,272 |
| `region-wave` | 0 | See below. |
| `bulk-wave`, alone for 15 s | 45 | live p99 2,143 before and 4,192 during; backfill 555/s alone and 207/s beside |
| `failover` | 33 | added wait when killed, paused, cut: leader 1,064, 813, 728; follower 337, 232, 138; coordinator 278, 92, 391. The control's p99 was 759. |
| `zone-failover` | 29 | cut 1,081, paused 390, killed 895. The control's p99 was 1,290. |
| `cheaters-in-failover` | 21 | slowest of 52 exclusions 1,124 |
| `steady`, 30 s | 7.6 | p50 90.8, p99 101 |
| `slow-machine` | 13 | p99 106 to 125 for the eleven faults, and 134 in the control |
| `isolation` | 27 | p99 119 before; 160, 314, 2,478, 740 and 627 in the five bursts |
| `region-wave`, seed 45 | 31 | See below. |
| `bulk-wave`, seed 45 | 19 | live p99 179 before and 395 during; backfill 5,017/s alone and 1,028/s beside, or 25% of the spare rate; largest signer 36.6 MB |
| `overload`, steps of 2 s | 16 | capacity 1,219/s; signed 2,455/s, and 1,958/s in the worst 5 s; 3,833 got 429; gateway 1,006 MB; signer 42.7 MB |
| `footprint`, 20 s and 15 s idle | 2.1 | signer 13.0 MB; idle 1.26 cores; start 11.9 s |
| `large-release`, 40 s | 4.4 | releases 3,565 and 4,523; other groups' p99 105 between and 434 during them |
| `hub-cheater` | 4.5 | 123 share verifications/s; 2,421 bytes for each exclusion |
| `mixed-cheaters` | 15 | 2,324 share verifications in the worst second; slowest of 548 exclusions 10,372 |
| `false-accusers` | 17 | 536 share verifications in the worst second; nothing stored |
| `intermittent-members`, 45 s | 12 | p99 173 and p99.9 302; the control had a p50 of 99 and a p99 of 128 |
| `experiments/datagram-copies/measure.py`, control | 0.8 | p50 89.6, p99 94.7, p99.9 112 |
| The same with loss and jitter, seeds 44 and 45 | 0.8, 0.5 | p50 96.9 and 97.0; p99 102.5 and 102.9; p99.9 107 and 106 |

## Third series: 82379d44

The seed is 47 unless stated. The series reached its time limit before `intermittent-members` and a second pair of drawn loads.

| scenario | steal | figures |
| --- | --- | --- |
| `wave` | 1.8 | p50 89.7, p99 154, p99.9 220; slowest release 432; slowest of 31 exclusions 196; CPU 14.2 |
| `zone-loss-wave` | 9.3 | p50 105, p99 946, p99.9 1,608, longest 2,278; p99 outside the fault 155; slowest exclusion 566; CPU 16.8 |
| `bulk-wave`, alone for 15 s | 3.4 | live p50 89.5 before and 102 during, p99 109 and 150; backfill 8,450/s alone and 2,849/s beside, or 38%; largest signer 31.7 MB |
| `rolling-restart` | 0.3 | added wait: gateways 24, 14, 13, 14, 14; coordinator 8; signer 12. p99 94.3, and 92.9 in the control |
| `failover` | 14 | killed, paused, cut: leader 194, 244, 277; follower 303, 115, 152; coordinator 175, 49, 115. The control's p99 was 153. |
| `zone-failover` | 2.0 | cut 384, paused 175, killed 209 |
| `cheaters-in-failover` | 2.8 | slowest of 32 exclusions 387 |
| `footprint` of 0.3.0, 20 s | 0.6 | signer 10.8 MB; idle 0.73 cores; start 8.0 s |
| `footprint`, 20 s | 15 | signer 12.9 MB; idle 0.97 cores; start 11.6 s |
| `isolation` of 0.3.0 | 3.4 | p99 101 before; 104, 115, 197, 113 and 122 in the five bursts |
| `isolation` | 0.9 | p99 93.4 before; 121, 177, 175, 109 and 97 |
| `region-wave` | 0.8 | See below. |
| `overload`, steps of 2 s | 0 | capacity 3,357/s; signed 4,233/s, and 3,370/s in the worst 5 s; 59,760 got 429; gateway 2,000 MB; signer 39.7 MB |
| `mass-restart` | 0 | added wait: coordinators 6,208, signers 4,816; ready after 3.1 and 2.8 s |
| `wave`, drawn: 169/s, Zipf 1.27, RTT 191, releases of 477 | 0 | p50 198, p99 206, p99.9 416; slowest release 459; slowest exclusion 397 in responsive rounds, and 1,469 in all |
| `zone-loss-wave`, drawn: 200/s, Zipf 0.94, RTT 149, releases of 471 | 2.8 | p50 158, p99 234, p99.9 381; slowest exclusion 341 |
| `region-wave`, drawn: 443/s, Zipf 0.61, RTT 172, regions 60, 140 and 90 apart | 16 | See below. |
| `bulk-wave`, seed 48 | 22 | live p99 317 before and 379 during; backfill 6,064/s alone and 1,449/s beside, or 28%; largest signer 34.2 MB |
| `large-release`, 40 s | 27 | releases 2,969 and 4,516; other groups' p99 773 between and 859 during them |
| `steady`, 30 s | 25 | p50 146, p99 385 |

**This series does not confirm the first one's waits.** Its two waves were slower, and both had steal. Their CPU time per signature is within the first series' range, and the undisturbed `region-wave` and `mass-restart` agree with the second series.
So the host is the likely cause, but the two commits did not run alternately.

`isolation` ran once for each release. With payloads of 8 MiB, this release had 177 and 0.3.0 had 115. That was not traced; 0.2.0 had 137 to 195 on another machine.

## The four runs of `region-wave`

In the order seed 44, seed 47, seed 45 and the drawn load, with a steal of 0, 0.8, 31 and 16. The floor outside the faults is 200, and 292 for the drawn load.

| fault | p50 above the floor | p99 above it | added wait | for new clients | of the return |
| --- | --- | --- | --- | --- | --- |
| none | 11; 12; 708; 23 | 56; 52; 5,583; 183 | | | |
| degraded | 12; 13; 1,485; 29 | 85; 74; 2,889; 124 | 1,064; 1,125; 4,854; 1,271 | 1,024; 896; 2,879; 832 | 224; 147; 4,573; 148 |
| lost | 12; 12; 3,076; 20 | 70; 76; 7,206; 57 | 2,268; 909; 12,685; 967 | 961; 771; 9,379; 744 | 519; 330; 5,479; 301 |
| split | 11; 10; 263; 35 | 39; 36; 1,143; 252 | 558; 569; 2,226; 990 | 213; 305; 1,458; 480 | 166; 96; 690; 506 |

The 2,268 of the first run had no steal, and was not traced. The median exclusion took 253 and 267 in the first two runs, and the slowest 497 and 535.

## The misses

| target | what stops it | second design |
| --- | --- | --- |
| The wave's p50, p99 and p99.9 | [A request that meets a paused, silent or cheating member](release-timeline.md#which-single-requests-are-slow) takes a second round trip, and two thirds of the slow requests run beside a release on shared CPUs. | [Covering every distant member](covering-by-risk.md), in `experiments/uniform-covering`. It takes more attempts. |
| The p99 with a lost zone | [The zone's return](release-timeline.md#with-all-changes-against-030) saturates the machine beside a release, and paused members take half of the allowed 1%. | [A longer backoff, and no readiness before catching up](zone-return.md). Both were kept, and do not suffice. |
| The slowest exclusion | [A silent selected member](bound-rounds.md#why-a-silent-selected-member-still-costs-4-s) may hold a second header. | A wait of 100 ms was built, and broke P6. |
| Releases of 500 and 10,000 | [The members' CPU time](release-timeline.md#10000-packages) on one machine. | Larger nonce pools and a smaller window in the log were kept. A streamed response was not built. |
| A lost or degraded region | [Detection, the transfer and one retry](degraded-regions.md#what-stops-the-rest) exceed 1 s. The return's added wait was not traced. | Four were estimated on paper only. |
| Backfill beside live traffic | [The window](backfill-window.md) trades the live p99 against the backfill's rate, and no setting met both limits on one machine. | [Separate coordinators](what-backfill-delays.md) were kept. Staged log entries and `SCHED_IDLE` gained too little. |
| The rate with IFMA | [The cryptography alone](signers-in-three-regimes.md#distance-to-the-roofline) takes what the target allows. | Link layouts and allocators gained nothing. One signature for a batch of headers was not built. |
| 40,000/s on separate machines | [Not isolated](what-backfill-delays.md#result-at-c3376e8): the host took up to 40% of the leader's CPU time. An earlier commit made 43,100. | None. |
| Mass restarts | [Handshakes, nonce pools and refused dials](mass-restarts.md#one-machines-cpu-time-is-not) of 2,500 signers on 32 CPUs. | [A shared round of dials](mass-restarts.md#fewer-dials) was built and not kept. |
| The start of 2,500 signers | [Probably their dials](mass-restarts.md#the-first-start). | A patch exists, and is untested. |
| A new group where each member is in 100,000 | [Each member rewrites its approvals and its enrollment](incremental-editions.md#what-still-grows-with-the-groups). | Enrollments that only add were not built. |
| The p99 without faults; one machine's or a zone's loss; the idle cluster | Not traced. Each missed in runs of which none was free of steal. | None in this release. |
| Other groups' p99 beside large payloads, declined requests or 10,000 packages | Not traced in this release. [Earlier profiles](isolation-profiles.md) exist. | None in this release. |
| Intermittent members | One run with 12% of steal. [Scheduling cannot avoid](lossy-links.md#what-remains) every second round trip. | [Copies as datagrams](datagram-copies.md) meet the target for lossy links, but do not help a member that is late itself. |
