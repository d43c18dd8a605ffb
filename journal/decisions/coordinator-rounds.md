# One round trip or two

## Problem

FROST has two rounds. Fetching commitments ahead of time saves a wide-area round trip, but costs memory, leaves nonces alive for
longer, and may fail exactly when it matters: for a group that is rarely used, or in a burst deeper than the pool. Both designs are
built; `pool_size = 0` selects the plain protocol.

## Real processes

`frostproof-lab run wave --seed N`, alternately with and without `--set settings.coordinator.scheduling.pool_size=0`, at 4fafcb6 on
32 Zen 3 vCPUs. Times are in ms. *Steal* is the share of time in which the vCPUs waited for the host. *Cold* groups have a
popularity rank of 1,000 or worse, and get less than one request in 10 s. A release has 500 packages.

| design | seed | steal | p50 | p99 | p99.9 | cold p50, p99 | release median, max | CPU per signature |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| prefetch | 1 | 44% | 4,511 | 44,183 | 47,499 | 2,866, 7,475 | 15,164, 43,970 | 20.4 |
| two rounds | 1 | 11% | 183 | 322 | 507 | 182, 317 | 1,246, 1,852 | 19.6 |
| prefetch | 2 | 7% | 98 | 211 | 336 | 97, 213 | 810, 992 | 18.7 |
| two rounds | 2 | 5% | 176 | 315 | 497 | 175, 316 | 846, 1,531 | 19.3 |
| prefetch | 3 | 0% | 90.5 | 164 | 233 | 90, 161 | 586, 758 | 17.8 |
| two rounds | 3 | 0% | 169 | 246 | 340 | 169, 246 | 605, 662 | 16.7 |

The first row measures the host: with 44% steal the machine was below the offered load. Prefetch ran with the default extra sets,
which the plain protocol almost never starts. With one set each, on seed 3, prefetch costs 12.6 ms per signature and the plain
protocol 16.7 ms, so the first round's messages add a third.

## The model

`wave_model.rs` runs the same wave around the real state machine, with no commits and no shared CPU. Three seeds, one set each:

| design | p50 | p99 | p99.9 | cold p50, p99 | slowest release | control messages per request |
| --- | --- | --- | --- | --- | --- | --- |
| prefetch | 81 | 176 | 177 | 81, 176 | 272 to 276 | 0.4 to 0.5 |
| two rounds | 161 | 162 to 163 | 257 | 161, 163 to 176 | 285 to 286 | 15.5 |

## Findings

- **Cold groups lose nothing.** Pools belong to a pair of signer and coordinator, so a cold group's median equals that of the ten
  busiest groups: 90 ms for both on seed 3.
- **A burst gains almost nothing.** The pool grows to the length of the queue in one step, which is the first round again. Releases
  take the same time in both designs.
- **The plain protocol has the lower p99 in the model**, against prefetch with one set. Its first round also shows which members are
  awake, while prefetch finds a paused member only by a timeout. Extra sets reverse this; see `coordinator-stragglers.md`.

## Decision

Prefetch is the default: it halves the median and needs less CPU. The plain protocol cannot meet a median of one round trip plus
10 ms. It stayed behind `pool_size = 0` in 0.1.0. Its one advantage, the p99, went with covering sets, and it
needed special cases in four modules, so it is now in `experiments/predicting-coordinator`.
