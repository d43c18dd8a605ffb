# The baseline

The tag `baseline` is commit `b9cb0eb82c91f73286a94170d96f4964dadf089a`: the first with every role, both blame paths, the end-to-end
tests and the full topology. It already has the IFMA arithmetic, prefetched commitments and extra signing sets, because the roles were
built in their real form from the start. So it is no naive implementation, and later gains over it are modest.

## Its figures

Full topology, 900 requests/s, every signature verified. `docs/performance.md` describes the machines.

| scenario | machine | p50, ms | p99, ms | CPU per signature, ms |
| --- | --- | --- | --- | --- |
| `steady-local`, 60 s | Zen 5 | 6.6 | 64.3 | 11.3; one run, 53,403 of 53,403 signed |
| `steady-local`, 30 s | Zen 3 | 9.1, 9.4, 9.1 | 27.3, 35.1, 29.1 | 12.3, 12.7, 12.2 |
| `wave` | Zen 5 | 87.1, 89.6, 86.8 | 212, 190, 178 | 15.1, 15.6, 14.1 |
| `wave` | Zen 3 | 91.0, 91.0, 141.5 | 191, 192, 490 | 19.6, 19.4, 19.2 |

## Against 696bbac

Medians of three alternating runs.

| measure | machine | baseline | 696bbac |
| --- | --- | --- | --- |
| wave p99 | Zen 5 | 190 ms | 129 ms |
| wave p99 | Zen 3 | 192 ms | 123 ms |
| wave CPU per signature | Zen 3 | 19.4 ms | 15.4 ms |
| wave attempts per signature | Zen 3 | 1.70 | 1.31 |
| slowest release of 500 | Zen 3 | 1,199 ms | 717 ms |
| `steady-local` p99 | Zen 3 | 29.1 ms | 14.2 ms |
| capacity | Zen 3 | 2,000/s | 2,238/s |
| CPU per signature near capacity | Zen 3 | 11.2 ms | 10.0 ms |

The wave's p99 is a step function. It is near one round trip while fewer than 1% of requests need a second attempt or meet a stall, and near
two otherwise. Removing the store's stalls (`gateway-store.md`) moved it across that line: 180 ms before and 126 ms after, one run each.
Fewer extra sets (`coordinator-stragglers.md`) probably account for most of the saved CPU.

Capacity on Zen 5 depends more on the host than on the commit. Within one hour 2ebf552 carried 4,750 requests/s for 10 s with a p99 of 60 ms
and 4.5 ms of CPU per signature, and the nearly identical 696bbac found a capacity of only 2,648/s at 6.8 ms. The manual reports the three scheduled runs, not the best one.

## 696bbac against 0c60e9a

Alternating on Zen 5, seeds 1 to 3. The host was busy during the first series. The capacity runs of 0c60e9a used `frostproof-signer`.

| measure | 696bbac | 0c60e9a |
| --- | --- | --- |
| wave p50, ms | 88.6, 85.9, 86.0 | 95.2, 86.2, 86.5 |
| wave p99, ms | 150, 112, 111 | 129, 103, 104 |
| wave CPU of the signers per signature, ms | 8.1, 7.4, 7.3 | 8.8, 7.9, 7.8 |
| wave attempts per signature | 1.31, 1.30, 1.31 | 1.35, 1.35, 1.35 |
| capacity, per second | 2,279, 3,443, 4,000 | 3,443, 4,648, 4,476 |
| CPU per signature near capacity, ms | 7.9, 6.4, 5.8 | 5.9, 5.2, 5.1 |
| of which gateways | 1.89, 1.22, 1.10 | 0.79, 0.61, 0.64 |
| T4's limit in that run | 7.2, 6.5, 3.9 | 6.6, 6.4, 5.05 |

The limit moves more than our figure does: the peer libraries took 8.8 to 14.4 ms (`crrl`) within half an hour. With all 32 CPUs running it, `crrl`
took 13.0 to 13.6 ms every time, so the slow "idle" figures are probably those of a CPU whose sibling thread another tenant was using. T4's verdict on this
machine therefore says more about the neighbours than about the commit. Like for like, on busy CPUs, the limit would be 5.8 to 6.4 ms and all three runs would
meet it; on a quiet host none would.
