# Performance of release 0.2.0 on one machine

The manual has the figures of [the release's build](#the-releases-build). The first sections are all runs of the earlier candidate `23c1093`, from `scripts/measure/measure-targets.py --seed 31`. The baseline is `61f9eda` plus the lab's link faults, with its own load generator.
Both have the `release` profile. The history checker passed in each run; `steady-local` and the runs with timed clients or high rates had no node records. Times are in ms, and misses are bold.

Time allowed three runs for only some scenarios, and mostly one of the baseline. These were shortened with `--set`:

| scenario | seconds of load |
| --- | --- |
| `steady`, `steady-local`, `many-groups` | 12, after a warm-up of 20 |
| `intermittent-members` | 35 |
| `large-release` | 20, with two releases |
| `capacity`; `single-group` | 10, after steps of 3; 12 |
| `many-cheaters`, `mixed-cheaters`, `false-accusers`; `hub-cheater` | 11; 16 |

## Emerald Rapids

In the order of the runs. The test suite overlapped five of them. The manual leaves out each run in which other work took more than one core, and those of 0.2.0 were repeated.

| scenario | build | rate; Zipf; RTT; release | cores: nodes; other work | figures |
| --- | --- | --- | --- | --- |
| `zone-loss-wave` | 0.2.0 | 900; 1; 80; 500 | 15.5; 1.6 | p99 **182**; p999 303; exclusion_delay.p99 **infinite** |
| `zone-loss-wave` | 0.1.0 | 900; 1; 80; 500 | 12.7; 0.0 | p99 **617**; p999 **1,252**; exclusion_delay.p99 337 |
| `wave` | 0.2.0 | 900; 1; 80; 500 | 13.1; 0.0 | p50 84.6; p99 **95.4**; p999 **179**; exclusion_delay.p99 **272**; ban_delay.max 38; release_latency.max **377** |
| `wave` | 0.1.0 | 900; 1; 80; 500 | 10.3; 0.0 | p50 83.9; p99 **100**; p999 **181**; exclusion_delay.p99 **274**; ban_delay.max 40; release_latency.max **390** |
| `zone-failover` | 0.2.0 | 900; 1; 80; 0 | 13.5; 0.4 | zone_cut 166; zone_paused 172; zone_killed 129; command 138; python 120 |
| `zone-failover` | 0.1.0 | 900; 1; 80; 0 | 10.4; 0.4 | zone_cut **1,331**; zone_paused **1,305**; zone_killed 250; command 4286; python 4608 |
| `failover` | 0.2.0 | 900; 1; 80; 0 | 12.7; 0.0 | leader_killed 60.8; leader_paused 179; leader_cut 87.3; follower_killed 17.3; follower_paused 29.4; follower_cut 10.9; coordinator_killed 111; coordinator_paused 25.6; coordinator_cut 150; command 154; python 138 |
| `failover` | 0.1.0 | 900; 1; 80; 0 | 10.8; 0.0 | leader_killed **225**; leader_paused **1,257**; leader_cut **1,258**; follower_killed 59; follower_paused **1,264**; follower_cut **1,267**; coordinator_killed 157; coordinator_paused **332**; coordinator_cut **263**; command 3285; python 3164 |
| `intermittent-members` | 0.2.0 | 900; 1; 80; 0 | 14.2; 0.0 | intermittent.settled_p99 **117**; intermittent.settled_p999 **219** |
| `intermittent-members` | 0.1.0 | 900; 1; 80; 0 | 10.8; 0.0 | intermittent.settled_p99 **181**; intermittent.settled_p999 **191** |
| `large-release` | 0.2.0 | 900; 1; 80; 10000 | 17.4; 0.0 | release_latency.max **5,323**; latency_during_releases.p99 **173** |
| `large-release` | 0.1.0 | 900; 1; 80; 10000 | 12.3; 0.0 | release_latency.max **6,740**; latency_during_releases.p99 122 |
| `steady` | 0.2.0 | 900; 1; 80; 0 | 10.2; 0.0 | p99 **94.4** |
| `steady` | 0.1.0 | 900; 1; 80; 0 | 8.3; 0.0 | p99 88.7 |
| `steady-local` | 0.2.0 | 900; 1; 0; 0 | 8.9; 0.2 | p99 6.91 |
| `steady-local` | 0.1.0 | 900; 1; 0; 0 | 7.9; 0.1 | p99 **10.5** |
| `isolation` | 0.2.0 | 900; 1; 80; 0 | 13.0; 0.0 | large_batches.p99 103; largest_payloads.p99 140; declining_group.p99 126; withheld_payloads.p99 **152**; replaying_coordinator.p99 **161** |
| `overload` | 0.2.0 | 6,421; 1; 0; 0 | 16.9; 9.6 | signed_per_s 2,139; signed_per_s.min_5s_mean **1,131**; gateway.max_resident_mb **5,008**; capacity 2,140 |
| `overload` | 0.1.0 | 5,526; 1; 0; 0 | 17.4; 10.7 | signed_per_s 2,449; signed_per_s.min_5s_mean 1,906; gateway.max_resident_mb 703; capacity 1,842 |
| `capacity` | 0.2.0 | 2,033; 1; 0; 0 | 12.0; 8.4 | cpu_ms_per_signature **6.49**; capacity 2,140 |
| `capacity` | 0.1.0 | 2,745; 1; 0; 0 | 14.0; 4.8 | cpu_ms_per_signature **5.62**; capacity 2,890 |
| `single-group` | 0.2.0 | 4,100; 1; 80; 0 | 20.5; 0.0 | signed_per_s 4,082; p99 113 |
| `many-groups` | 0.2.0 | 900; 1; 80; 0 | 9.0; 0.3 | p99 86.2 |
| `zone-loss-wave` | 0.2.0 | 115; 1.07; 155; 158 | 5.6; 0.0 | p99 175; p999 342; exclusion_delay.p99 421 |
| `zone-loss-wave` | 0.1.0 | 115; 1.07; 155; 158 | 3.3; 0.2 | p99 **718**; p999 **1,253**; exclusion_delay.p99 422 |
| `wave` | 0.2.0 | 607; 0.88; 76; 370 | 10.7; 0.0 | p50 81.7; p99 **98.4**; p999 **177**; exclusion_delay.p99 **264**; ban_delay.max 182; release_latency.max **276** |
| `wave` | 0.1.0 | 607; 0.88; 76; 370 | 7.8; 0.8 | p50 79.8; p99 **96.7**; p999 **177**; exclusion_delay.p99 **329**; ban_delay.max 195; release_latency.max **311** |
| `zone-loss-wave` | 0.2.0 | 412; 0.69; 158; 278 | 10.8; 0.0 | p99 175; p999 346; exclusion_delay.p99 **infinite** |
| `zone-failover` | 0.2.0 | 754; 0.7; 119; 0 | 12.5; 0.4 | zone_cut 225; zone_paused 187; zone_killed 175; command 125; python 217 |
| `overload` | 0.2.0 | 11,703; 1; 0; 0 | 26.5; 0.1 | signed_per_s 4,486; signed_per_s.min_5s_mean 3,961; gateway.max_resident_mb **2,603**; capacity 3,901 |
| `capacity` | 0.2.0 | 3,189; 1; 0; 0 | 18.9; 0.1 | cpu_ms_per_signature **6.57**; capacity 3,357 |
| `zone-failover` | 0.2.0 | 349; 1.21; 52; 0 | 8.9; 0.2 | zone_cut 117; zone_paused 106; zone_killed 86.6; command 100; python 83 |
| `wave` | 0.2.0 | 658; 0.7; 50; 318 | 12.1; 0.0 | p50 57.6; p99 **70**; p999 126; exclusion_delay.p99 **221**; ban_delay.max 90; release_latency.max **308** |
| `zone-loss-wave` | 0.2.0 | 900; 1; 80; 500 | 16.5; 0.0 | p99 **145**; p999 213; exclusion_delay.p99 **infinite** |

## Zen 3

A drawn load is given as rate; Zipf; RTT, and the release size where there is one.

| scenario | figures | 0.1.0 | reference | first draw | second draw |
| --- | --- | --- | --- | --- | --- |
| `slow-machine` | worst p99 of its limit | **593** of 117 | 117 of 136 | 210 of 262 (819; 1.17; 194) | 64 of 87 (157; 0.74; 52) |
| `many-cheaters` | exclusion p99, verifications/s | 303, 4,185 | 262, 2,289 | 502, 2,683 (634; 0.67; 181) | 299, 1,523 (248; 0.78; 133) |
| `cheaters-in-failover` | exclusion p99 | **1,153** | 288 | 129 (539; 0.64; 26) | 148 (638; 0.86; 24) |
| `hub-cheater` | verifications/s | | 73 | 63 (547; 1.09; 168) | 7 (102; 0.87; 104) |
| `mixed-cheaters` | verifications/s | | 4,787 | 3,348 (271; 0.66; 188) | 1,851 (141; 0.65; 137) |
| `false-accusers` | verifications/s | | 627 | 621 (322; 1.24; 82) | 625 (344; 0.7; 102) |
| `intermittent-members` | p99, p99.9 | | | 156, **309** (402; 0.9; 140) | 77, **142** (564; 1.18; 57) |
| `large-release` | release, others' p99 | | | **2,789**, 176 (372; 1.08; 149; 5,834) | **3,826**, 205 (122; 0.75; 178; 8,310) |
| `footprint` | MB, idle cores, start in s | 9.85, 0.41, 6.6 | **11.7**, 0.37, 7.5 | **11.0**, 0.42, 7.3 (677; 0.72; 0; 258) | **11.5**, 0.38, 8.0 (561; 0.81; 0; 466) |

## Open findings

None of these was profiled.

- In three of the four zone-loss waves, which are two of three seeds, one cheater was never observed or excluded. 0.1.0 had no infinite delay in its two runs. The share may have gone to a cut-off coordinator. In one run the checker noted a second such cheater, which the figure leaves out.
- Under overload a gateway reached 2.6 GB, and 5.0 GB beside the test suite, where 0.1.0 reached 0.7 GB. Runs of 18 s do not show whether that is bounded.
- Signers cost more than in 0.1.0 at 900/s: 7.9 against 6.2 ms per signature in `steady`, and 10.0 against 7.2 ms in the wave.
- The slowest second of the undisturbed zone-loss wave is the sixth, with a p99 of 279 ms, while the nonce pools are still filling. The zone's loss has 210 ms and its return 147 ms.

The infinite delays were the lab's analysis ([exclusion-delay.md](exclusion-delay.md)). [gateway-memory.md](gateway-memory.md) explains the memory, and [signer-regression.md](signer-regression.md) the signers' cost.

## The release's build

`3cda8b5` with the profiles `dist` and `dist-signer`, the same seeds and the same shortened scenarios. The release differs from it by one line, for a leader whose clock is behind.
The baseline has the `release` profile of 0.1.0, which includes link-time optimization.

### Zen 5

Every run, in order. Time allowed no three alternating pairs, so small differences between the builds mean nothing. A build and an analysis took 1 to 3 cores beside six runs, which were not repeated.

| scenario | build | rate; Zipf; RTT; release | cores: nodes; other work | figures |
| --- | --- | --- | --- | --- |
| `zone-loss-wave` | 0.2.0 | 900; 1; 80; 500 | 14.6; 0.2 | p99 **134**; p999 198; exclusion_delay.p99 279 |
| `zone-loss-wave` | 0.1.0 | 900; 1; 80; 500 | 12.7; 0.4 | p99 **642**; p999 **1,271**; exclusion_delay.p99 300 |
| `failover` | 0.2.0 | 900; 1; 80; 0 | 11.8; 1.4 | leader_killed 81.4; leader_paused 96.4; leader_cut 82.4; follower_killed 27.1; follower_paused 27.4; follower_cut 99.4; coordinator_killed 153; coordinator_paused 27.9; coordinator_cut 107; command 191; python 252 |
| `zone-failover` | 0.2.0 | 900; 1; 80; 0 | 12.8; 0.5 | zone_cut 183; zone_paused 167; zone_killed 119; command 169; python 137 |
| `wave` | 0.2.0 | 900; 1; 80; 500 | 12.0; 0.0 | p50 87.2; p99 **105**; p999 **185**; exclusion_delay.p99 **273**; ban_delay.max 34; release_latency.max **321** |
| `wave` | 0.1.0 | 900; 1; 80; 500 | 10.4; 2.8 | p50 85.9; p99 **119**; p999 **191**; exclusion_delay.p99 **285**; ban_delay.max 95; release_latency.max **389** |
| `isolation` | 0.2.0 | 900; 1; 80; 0 | 10.9; 1.9 | large_batches.p99 104; largest_payloads.p99 **170**; declining_group.p99 122; withheld_payloads.p99 134; replaying_coordinator.p99 90 |
| `large-release` | 0.2.0 | 900; 1; 80; 10000 | 11.1; 0.0 | release_latency.max 2,219; latency_during_releases.p99 **150** |
| `intermittent-members` | 0.2.0 | 900; 1; 80; 0 | 11.0; 1.2 | intermittent.settled_p99 90.7; intermittent.settled_p999 **176** |
| `steady` | 0.2.0 | 900; 1; 80; 0 | 7.5; 2.9 | p99 86.6 |
| `steady-local` | 0.2.0 | 900; 1; 0; 0 | 7.5; 2.9 | p99 **10.3** |
| `overload` | 0.2.0 | 15,799; 1; 0; 0 | 24.1; 0.0 | signed_per_s 5,471; signed_per_s.min_5s_mean **3,663**; gateway.max_resident_mb 1,208 |
| `zone-loss-wave` | 0.2.0 | 115; 1.07; 155; 158 | 4.4; 0.0 | p99 173; p999 341; exclusion_delay.p99 419 |
| `zone-loss-wave` | 0.2.0 | 412; 0.69; 158; 278 | 8.7; 0.0 | p99 183; p999 346; exclusion_delay.p99 447 |
| `capacity` | 0.2.0 | 5,813; 1; 0; 0 | 21.4; 0.0 | cpu_ms_per_signature **4.08**; signed_per_s **5,795**; p99 **110** |
| `steady` | 0.1.0 | 900; 1; 80; 0 | 6.8; 0.1 | p99 85.3 |
| `steady-local` | 0.1.0 | 900; 1; 0; 0 | 7.0; 0.0 | p99 **10.1** |
| `intermittent-members` | 0.1.0 | 900; 1; 80; 0 | 8.9; 0.0 | intermittent.settled_p99 **180**; intermittent.settled_p999 **183** |
| `large-release` | 0.1.0 | 900; 1; 80; 10000 | 9.5; 0.3 | release_latency.max **6,082**; latency_during_releases.p99 91.6 |
| `wave` | 0.2.0 | 607; 0.88; 76; 370 | 9.4; 0.0 | p50 81.6; p99 **96.6**; p999 **172**; exclusion_delay.p99 **264**; ban_delay.max 125; release_latency.max **233** |
| `wave` | 0.2.0 | 658; 0.7; 50; 318 | 9.7; 0.0 | p50 55.4; p99 **67.6**; p999 123; exclusion_delay.p99 208; ban_delay.max 90; release_latency.max **219** |
| `single-group` | 0.2.0 | 4,100; 1; 80; 0 | 15.5; 0.0 | signed_per_s 4,084; p99 98.6 |
| `many-groups` | 0.2.0 | 900; 1; 80; 0 | 7.8; 0.0 | p99 87.2 |
| `zone-failover` | 0.1.0 | 900; 1; 80; 0 | 11.1; 0.1 | zone_cut **1,324**; zone_paused **1,266**; zone_killed **389**; command 4,246; python 4,758 |
| `failover` | 0.1.0 | 900; 1; 80; 0 | 10.5; 0.1 | leader_killed **271**; leader_paused **1,245**; leader_cut **1,243**; follower_killed 47.5; follower_paused **1,249**; follower_cut **1,247**; coordinator_killed 192; coordinator_paused **260**; coordinator_cut **272**; command 3,180; python 802 |

- **The zone-loss wave misses because of the whole run, and not of the zone alone.** The seconds of the loss have a p99 of 215 and 172 ms, and that of the return 195 ms. Six other seconds are above 150 ms.
- **Overload.** The cluster signed 5,200 to 8,200 a second before the leader's kill, 2,800 to 4,000 in the four seconds after it, and 6,000 from the sixth on. The earlier candidate kept 102% of a lower capacity. The dip was not profiled.

### Zen 3

| scenario | figures | reference | first draw | second draw |
| --- | --- | --- | --- | --- |
| `slow-machine` | worst p99 of its limit | 111 of 129 | 209 of 263 | **107** of 87, with packet loss at the leader |
| `many-cheaters` | exclusion p99, verifications/s | 321, 2,288 | 487, 2,701 | 292, 1,587 |
| `cheaters-in-failover` | exclusion p99 | 302 | 123 | 309 |
| `hub-cheater` | verifications/s | 64 | 62 | 6 |
| `mixed-cheaters` | verifications/s | 4,591 | 3,492 | 1,876 |
| `false-accusers` | verifications/s | 626 | 623 | 625 |
| `footprint` | MB, idle cores, start in s | 9.9, 0.44, 7.8 | 9.9, 0.37, 7.2 | 9.4, 0.47, 8.5 |

The draws are those of the earlier table, whose figures of 0.1.0 the manual repeats. During the second draw's runs the virtual CPUs waited 265 s for the host, and 7 to 24 s during the others'.

## Alternating runs of the final code

The manual prefers these figures. `fa67f28` adds the changes of [lossy-links.md](lossy-links.md), [unapproved-requesters.md](unapproved-requesters.md),
[the paced cases](isolation-profiles.md#many-large-cases), [the loaded leader](failure-detection.md#a-loaded-leader) and [the job queue](overload.md#the-seconds-after-a-leaders-loss).
No run was dropped or repeated, and none broke a promise. The manual's other figures on one machine are from the previous section.

### The reference load and two draws, on a Zen 3

`--seed 47`, rounds 0 to 2, with 0.1.0 before 0.2.0 in each. The first two scenarios ran on `fa67f28`, and the others on `4100d58`, before those changes. The manual has the figures of both releases, except for the last row.

| scenario | seconds of load | first draw: rate; Zipf; RTT | second draw |
| --- | --- | --- | --- |
| `wave` | 60 | 169; 1.27; 191 | 611; 0.73; 45 |
| `intermittent-members` | 60 | 212; 0.9; 150 | 836; 0.88; 88 |
| `steady` | 25, after 20 | 546; 1.15; 92 | 543; 1.28; 114 |
| `steady-local` | 25, after 20 | 842; 0.94; 0 | 703; 1.05; 0 |
| `large-release` | 40 | 168; 0.99; 69 | 704; 1.03; 156 |
| `many-cheaters` | 20 | 597; 1.1; 72 | 764; 1.26; 188 |
| `cheaters-in-failover` | 10 | 397; 0.73; 37 | 237; 0.62; 113 |
| `hub-cheater` | 16 | 613; 1.17; 65 | 158; 1.03; 118 |
| `many-groups` | 15, after 20 | 243; 0.75; 32 | 413; 1.12; 187 |
| `single-group` | 15 | none | none |

- In 0.1.0's first runs of `wave` and `intermittent-members`, the virtual CPUs waited 290 s for the host, against 3 to 37 s in the others.
- `single-group` **misses on this machine:** 2,683 to 2,782 of 4,100 requests/s were signed, against 2,300 to 2,370 for 0.1.0.
- Without added delay, 0.2.0 is 1 to 4 ms slower at p99 than 0.1.0 in all three pairs.

### Three seeds of the reference load, on a Zen 5

Seeds 51 to 53, with 0.2.0 first, on another virtual machine than the previous section's. Other work may have overlapped the first run.

| scenario | figure | 0.2.0 | 0.1.0 |
| --- | --- | --- | --- |
| `zone-loss-wave` | p50 | 90, 89, 90 | 87, 87, 105 |
| | p99 | **172, 140, 175** | **605, 584, 758** |
| | p99.9 | 267, 203, 264 | **1,252; 1,260; 1,335** |
| | cores | 16.6, 15.8, 17.1 | 14.2, 14.0, 14.2 |
| `overload` | offered/s | 11,703; 10,857; 8,669 | 15,799; 10,072; 13,597 |
| | signed/s | 5,244; 5,496; 5,112 | **4,517;** 3,307; 4,396 |
| | the same in the worst 5 s | 5,056; 5,115; 4,646 | **3,593; 1,966; 3,379** |

The worst 5 s of 0.2.0 are 91 to 96% of its own mean, so the verdict does not depend on the low capacity that the search found. But it was offered only 1.7 to 2.2 times that mean, and the earlier run with the dip 2.9 times.
`slow-machine`, `failover` and `zone-failover` ran once, and `isolation` three times, without 0.1.0.

**The zone-loss wave's p99 is above the 134 ms of `3cda8b5`, and we do not know whether the code or the machine is the cause.** The later shedding of covering sets is a suspect.
We alternated `4100d58` with `fa67f28` for seeds 54 to 56, and got 592, 593 and 290 ms against 558, 690 and 292 ms. The host took 38% of the CPU time in a sample from those runs, so they decide nothing.
In the last run of `4100d58`, 2 of the 33 exclusion delays were infinite. The history checker found every observed cheater excluded, and the two were not traced.
