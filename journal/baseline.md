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
