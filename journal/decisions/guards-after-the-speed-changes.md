# The guards after the speed changes

The question was whether the fixes and speed changes since release 0.4.0 made any guard worse.
The commits are `64e988fc` (0.4.0) and `33cbd8db`.

## Method

One virtual machine with 32 CPUs of an AMD EPYC without AVX-512 IFMA ran nothing else. The signers' data was on a RAM disk.
The commits ran alternately, 0.4.0 first, three times each and without a warm-up. Each used its own lab and load generator; the scenario files are identical.

```sh
cargo build --release -p frostproof-lab -p frostproof-signer
for run in wave:60 bulk:25 footprint:20 zone-loss-wave:60; do
  python3 scripts/measure/measure-targets.py "${run%:*}" --round 0 --seed 41 \
    --set "load.duration_s=${run#*:}" --build new=target/release --output-directory "$(mktemp -d)"
done
```

- The profile is `release`, not the `dist` and `dist-signer` of `docs/performance.md`, so compare the columns with each other and not with that page.
- `bulk` and `footprint` were shortened from 60 and 30 s of load. `footprint` then idles for 20 s.
- Idle traffic is the growth of `lo` in `/proc/net/dev` over 17 s of that idle period. Steal is from `/proc/stat`, over each scenario.
- The other figures are from the JSON reports.

## Every run

All 24 scenario runs exited with status 0: none reported a broken promise. `bulk` and `footprint` record no history to check.
Times are in milliseconds unless a unit is given. A cell lists the runs in order. **Bold** figures were worse in all three pairs.

| scenario | figure | `64e988fc` | `33cbd8db` |
| --- | --- | --- | --- |
| `wave` | p50 | 88.5, 89.3, 89.2 | **89.1, 90.0, 90.7** |
| | p99 | 120, 106, 108 | 107, 114, 117 |
| | p99.9 | 180, 178, 177 | 177, 180, 181 |
| | median release | 264, 215, 218 | 223, 225, 246 |
| | slowest release | 383, 253, 271 | 250, 247, 261 |
| | slowest exclusion | 4,189; 4,182; 4,183 | 4,187; 1,027; 1,025 |
| | the same without a silent member | 183, 188, 182 | **192, 193, 190** |
| | CPU time per signature | 14.46, 14.17, 14.19 | **15.31, 16.23, 16.88** |
| | largest gateway, MB | 436, 433, 440 | 325, 332, 328 |
| | largest signer, MB | 25.1, 25.3, 25.6 | **25.8, 25.6, 26.1** |
| | ready, s | 11.0, 10.2, 10.1 | 8.9, 9.2, 9.3 |
| | steal, % | 0.0, 0.0, 0.1 | 0.0, 0.1, 0.4 |
| `bulk` | signatures/s | 10,180; 10,147; 10,311 | 10,538; 10,376; 9,146 |
| | CPU time per signature | 2.84, 2.85, 2.80 | 2.77, 2.81, 3.15 |
| | largest gateway, MB | 595, 604, 614 | 526, 503, 506 |
| | largest signer, MB | 28.2, 27.5, 28.0 | 27.8, 28.0, 29.0 |
| | ready, s | 8.2, 8.0, 7.9 | 7.2, 9.0, 9.5 |
| | steal, % | 0.1, 0.1, 0.0 | 0.0, 0.0, 0.5 |
| `footprint` | idle cores | 0.86, 1.00, 0.97 | 0.82, 0.86, 0.91 |
| | idle traffic, kB/s | 1,134; 1,043; 1,131 | 930, 922, 885 |
| | idle packets/s | 10,283; 10,174; 10,284 | 9,784; 9,803; 9,790 |
| | CPU time per signature | 10.98, 11.35, 11.17 | **11.35, 11.69, 12.91** |
| | largest gateway, MB | 386, 378, 344 | 280, 288, 280 |
| | largest signer, MB | 15.5, 15.5, 15.5 | **16.4, 16.1, 15.8** |
| | ready, s | 7.6, 8.5, 8.9 | 7.8, 8.1, 9.0 |
| | steal, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.1 |
| `zone-loss-wave` | p50 | 90.2, 91.7, 96.2 | 92.4, 92.0, 93.9 |
| | p99 | 150, 202, 200 | 259, 196, 258 |
| | p99.9 | 222, 442, 322 | 417, 319, 395 |
| | added wait | 308, 611, 454 | 676, 452, 630 |
| | median release | 250, 268, 308 | 281, 263, 286 |
| | slowest release | 421, 643, 689 | 646, 571, 665 |
| | slowest exclusion | 231; 1,026; 2,350 | 376, 315, 281 |
| | the same without a silent member | 231, 201, 237 | **376, 315, 281** |
| | CPU time per signature | 16.88, 18.09, 18.19 | **19.59, 19.42, 20.34** |
| | largest gateway, MB | 461, 481, 450 | 375, 352, 350 |
| | largest signer, MB | 26.6, 26.9, 26.4 | 27.0, 26.8, 27.7 |
| | ready, s | 13.4, 15.2, 14.2 | 11.7, 11.3, 12.2 |
| | steal, % | 0.0, 0.2, 4.1 | 0.3, 0.1, 0.7 |

## Which guards got worse

Percentages compare medians. No cause was traced, and three pairs cannot settle a difference whose ranges overlap.

- **CPU time per signature (T21)** rose by 14% in `wave` and by 8% in `zone-loss-wave`, without overlap of the ranges. It rose by 5% in `footprint`, and its median did not rise in `bulk`.
- **The wave's p50 (T1)** rose by 0.6 to 1.5 ms in each pair. Both commits miss its limit of 88.
- **The slowest exclusion without a silent member (T3)** rose by 9 ms in `wave` and by 84 ms in `zone-loss-wave`. It stays within the limits of 240 and 1,000.
- **The largest signer (T12)** grew by about 0.5 MB in `wave` and `footprint`, and stays below 32 MB in every scenario.
- **The zone loss (T14, T6) is probably worse.** The median p99 went from 200 to 258, the p99.9 from 322 to 395, and the added wait from 454 to 630.
  Each was worse in two pairs and better in one. The third run of 0.4.0 had the most steal, and was still the better of its pair in all three.

The wave's p99 and p99.9, its median release and the bulk rate differ in both directions. The slowest bulk run, 11% below its pair, is of `33cbd8db`.

Better in all three pairs: the gateways' memory, the idle cores and traffic, the wave's slowest release, and the time until ready in both waves.

The other guards' scenarios, `region-wave` and `bulk-wave` among them, were not run.

## Do huge pages explain the wave's CPU time?

The suspect was `45863206`, which [turned transparent huge pages off](huge-pages.md). `MIMALLOC_ALLOW_THP=2` restores them.
A second comparison, on the same kind of machine, ran `wave` with seed 41 and 30 s of load in three rounds: `64e988fc`, then `2e8f5d9a` without and with that variable (in the opposite order in round 2).
`thp_fault_alloc` in `/proc/vmstat` grew by 0 in the runs without huge pages and by 955 to 1,000 in the others. All nine runs exited with status 0.

Times are in milliseconds, and the last four columns are CPU time per signature. Each run has three releases.

| build | round | p50 | p99 | median release | total | signer | coordinator | gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `64e988fc` | 1 | 88.9 | 137 | 374 | 15.78 | 11.10 | 2.07 | 2.61 |
| | 2 | 90.1 | 115 | 251 | 15.78 | 11.19 | 2.09 | 2.51 |
| | 3 | 89.3 | 109 | 240 | 15.54 | 11.05 | 2.04 | 2.45 |
| `2e8f5d9a` | 1 | 91.0 | 114 | 234 | 17.73 | 12.41 | 2.39 | 2.93 |
| | 2 | 90.1 | 111 | 233 | 16.78 | 11.80 | 2.22 | 2.76 |
| | 3 | 89.6 | 109 | 243 | 16.43 | 11.57 | 2.15 | 2.71 |
| `2e8f5d9a` with huge pages | 1 | 89.3 | 107 | 236 | 16.21 | 11.54 | 2.07 | 2.61 |
| | 2 | 90.3 | 109 | 239 | 17.28 | 12.36 | 2.21 | 2.71 |
| | 3 | 89.7 | 108 | 240 | 16.69 | 11.90 | 2.12 | 2.67 |

**Huge pages do not explain most of the rise.** The median total rose by 6.3% without them and by 5.8% with them, and all six runs lie above the range of `64e988fc`.
The signers account for 0.7 ms of the 1.0 ms, and huge pages do not lower their median. That cause was not traced.

With huge pages, coordinators and gateways together took less in every round, by 0.65, 0.06 and 0.07 ms. The total was lower in one round and higher in two.
Runs of one configuration differ by up to 1.3 ms, so three rounds cannot size an effect that small.
The rise here is smaller than the 14% above, but the load was half as long and the newer commit differs.
