# Stragglers: a timeout, or several signing sets

## Problem

In the reference wave 1% of the signers are paused at any moment, and others withhold shares. In the model, 1.7% of the requests
select such a member before the coordinator knows, so the p99 is a timeout plus a second round trip. All three designs are built,
as values of `extra_sets`:

- `never`: one set, and a retry after an adaptive timeout.
- `always`: three sets that each omit a different five.
- `doubtful`: an extra set without the distant members that have not been heard from recently.

## The model

`cargo test --release -p frostproof-coordinator wave_model -- --ignored --nocapture` runs the wave around the real state machine, with
no commits and no shared CPU. The round trip is 80 ms. Ranges cover three seeds; times are in ms.

| design | p99 | p99.9 | over 110 ms | attempts per request | control messages per request |
| --- | --- | --- | --- | --- | --- |
| never | 176 | 177 | 1.7% | 1.04 | 0.5 |
| never, margin of 5 ms | 171 | 172 | 1.7 to 1.8% | 1.04 to 1.05 | 0.5 |
| never, margin of 40 ms | 201 | 202 | 2.6 to 2.8% | 1.04 | 0.5 |
| never, a ping each second | 109 to 121 | 177 | 1.0% | 1.03 | 10.6 |
| never, a ping each 250 ms | 82 to 83 | 176 | 0.6 to 0.7% | 1.02 to 1.03 | 42 |
| always | 81 | 106 to 122 | 0.1% | 3.10 to 3.16 | 0.5 |
| doubtful, threshold of 500 ms | 96 | 162 to 164 | 0.2% | 2.00 | 0.5 |
| doubtful, 1,000 ms | 96 | 176 | 0.2 to 0.4% | 1.73 | 0.5 |
| doubtful, 2,000 ms | 96 | 176 to 177 | 0.3 to 0.5% | 1.53 | 0.5 |
| doubtful, 4,000 ms | 96 to 97 | 177 | 0.7 to 0.8% | 1.33 | 0.5 |

With spare CPU, the mix reaches 1.2 round trips. Frequent pings do too, but they are paid for when idle: four a second on 10,000
links, at about 0.12 ms for each exchange, is nearly five cores against a target of one. Sending each group to one coordinator saves
about 0.1 attempts per request.

## Real processes

`frostproof-lab run wave --seed N --set settings.coordinator.scheduling.extra_sets=DESIGN`, alternately, at 4fafcb6 on 32 Zen 3 vCPUs,
with a threshold of 2,000 ms. *Steal* is the share of time in which the vCPUs waited for the host. The *typical p99* is the median
of the p99 of each second.

| design | seed | steal | p50 | p99 | p99.9 | typical p99 | slowest release | CPU per signature | attempts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| never | 1 | 39% | 1,272 | 24,195 | 27,097 | 8,558 | 25,915 | 18.2 | 1.06 |
| doubtful | 1 | 44% | 4,511 | 44,183 | 47,499 | 25,380 | 43,970 | 20.4 | 1.06 |
| always | 1 | 23% | 1,951 | 51,938 | 56,725 | 34,235 | 56,851 | 24.1 | 2.01 |
| never | 2 | 3% | 91.5 | 194 | 301 | 189 | 805 | 15.1 | 1.03 |
| doubtful | 2 | 7% | 98.1 | 211 | 336 | 125 | 992 | 18.7 | 1.43 |
| always | 2 | 3% | 264 | 1,684 | 2,493 | 675 | 4,599 | 25.1 | 2.45 |
| never | 3 | 0% | 88.3 | 185 | 203 | 185 | 612 | 12.6 | 1.03 |
| doubtful | 3 | 0% | 90.5 | 164 | 233 | 109 | 758 | 17.8 | 1.48 |
| always | 3 | 1% | 119 | 402 | 612 | 247 | 1,616 | 24.5 | 2.56 |

Seed 1 measures the host. It does show that `doubtful` stops under saturation: it started 21 extra sets, and `always` 58,176.

The model's ranking was wrong for a machine that all signers share. `always` is best there and worst here, because its CPU time
becomes queueing. `doubtful` lowers the typical p99 by a third or more, but its 24 to 41% of added CPU time lengthens the releases,
during which the other requests are slowest. Only `never` on seed 3 met all of T1 on this machine.

## The threshold

1. At 1,000 ms, real processes used 8% more CPU than at 2,000 ms, for no lower p99.
2. Extra sets kept starting while the machines were queueing. They now stop when the timeout margin exceeds a quarter of the round trip.
3. At 2,000 ms a load with almost no faults still took 1.6 to 1.8 attempts per signature, and the model gave the same p99 at 4,000 ms.
   On 20 Zen 5 cores, with other work on the same disk, at 2ebf552, seeds 1 and 2:

| design | p50 | p99 | p99.9 | attempts |
| --- | --- | --- | --- | --- |
| doubtful, 2,000 ms | 92, 92 | 185, 222 | 286, 403 | 1.43 |
| doubtful, 4,000 ms | 87, 87 | 162, 138 | 235, 228 | 1.30 |
| never | 94, 86 | 198, 566 | 262, 739 | 1.03 |

## Decision

The default is `doubtful` with 4,000 ms, because the p99 matters more than CPU time and real signers do not share a machine. The
evidence for it is the model and two noisy runs. Use `never` where the signers' CPU is scarce, and `always` only where it is
plentiful and the p99.9 matters.

The final runs with 4,000 ms gave a p99 of 122 to 137 ms on one machine, about 1.6 round trips. The aim of 1.25 was reached only in the
model. On 1,000 machines it was 190 to 201 ms, and no run there tried 2,000 ms (`many-machines.md`).
