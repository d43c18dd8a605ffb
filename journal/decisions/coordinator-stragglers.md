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

## The first decision

The default became `doubtful` with 4,000 ms, because the p99 matters more than CPU time and real signers do not share a machine. The
evidence for it is the model and two noisy runs. Use `never` where the signers' CPU is scarce, and `always` only where it is
plentiful and the p99.9 matters.

The final runs with 4,000 ms gave a p99 of 122 to 137 ms on one machine, about 1.6 round trips. The aim of 1.25 was reached only in the
model. On 1,000 machines it was 190 to 201 ms, and no run there tried 2,000 ms (`many-machines.md`).

## Why the p99 doubled on 1,000 machines

Latency has two modes, one round trip and two, so the p99 jumps when the second holds 1% of the requests. The useful measure is that
share. The model gained the differences of the large run, a warm-up of 5 s, and a limit of 140 ms in place of 110. Seeds 1 to 3:

| conditions | 4,000 ms: % over 140 ms | 2,000 ms |
| --- | --- | --- |
| the wave | 0.64, 0.78, 0.59 | 0.37, 0.47, 0.32 |
| 3 ms more per round trip, and 2 ms of jitter | 0.68, 0.78, 0.65 | 0.39, 0.50, 0.35 |
| 4.5% of the signers fall silent | 0.83, 0.99, 0.79 | 0.49, 0.59, 0.45 |
| both | 0.87, **1.02**, 0.81 | 0.50, 0.62, 0.50 |

The threshold adds 0.3 points, the failed machines 0.2, and jitter 0.04. Neither of the first two crosses 1% alone. The first suspect,
jitter on machines with one CPU, was wrong as far as the model can show.

### A lower threshold at the old price

2,000 ms takes 1.54 attempts in the wave, and 1.57 without any fault. Each row is under both conditions, at 2,000 ms unless stated.

| change | % over 140 ms | attempts | without faults |
| --- | --- | --- | --- |
| none, at 4,000 ms | 0.81 to 1.02 | 1.33 | 1.38 |
| none | 0.50 to 0.62 | 1.54 | 1.57 |
| Stop after 128 extra sets without a stall | 0.49 to 0.60 | 1.50 | 1.01 |
| Add a member's silence to its cost, up to 20 ms; up to 60 ms | 0.50 to 0.65; 0.52 to 0.67 | 1.42; 1.36 | 1.45; 1.39 |
| Scale the random term by the silence | 0.50 to 0.62 | 1.44 | |
| The same, counting up to 4 s of silence, at 3,000 ms | 0.66 to 0.77 | 1.33 | |
| The same, counting up to 2 s, at 1,000 ms | 0.31 to 0.43 | 1.67 | |
| Stop, and let silence replace three quarters of the random term, except in one selection of eight | 0.53 to 0.69 | 1.36 | 1.01 |
| The same with nine tenths and one of 16; at 1,500 ms | 0.54 to 0.70; 0.43 to 0.54 | 1.34; 1.43 | 1.01 |
| Three quarters and one of eight, and never in a busy group (chosen) | 0.55 to 0.71 | 1.37 | 1.01 |

Adding silence to the cost would prefer a recently heard member that is 60 ms slower. Replacing part of the random term cannot. The last row
exists because the two before it failed the test of rotation (S2): a group with steady traffic kept the same ten members.

### On 35 machines

The wave with 90 more signers paused from 25 s or 40 s until 59 s, one run each. Coordinators had 4 CPUs, and 27 signer machines had 2.

| code | threshold | seed | p50 | p99 | % over 160 ms | attempts |
| --- | --- | --- | --- | --- | --- | --- |
| 696bbac, without the added pauses | 4,000 | 1 | 95.8 | 140 | 0.83 | 1.33 |
| 696bbac | 4,000 | 1; 2 | 99.2; 98.1 | 139; 138 | 0.91; 0.91 | 1.32; 1.31 |
| 696bbac | 2,000 | 1 | 98.8 | 126 | 0.61 | 1.53 |
| chosen | 2,000 | 1 | 96.3 | 129 | 0.66 | 1.38 |
| chosen | 1,500 | 1 | 94.6 | 117 | 0.50 | 1.47 |
| chosen, with the rule for slow coordinators | 2,000 | 2 | 100.4 | 140 | 0.72 | 1.40 |
| the same, without the added pauses | 2,000 | 1 | 101.2 | 132 | 0.62 | 1.41 |

Five more runs without that rule, one at 696bbac and four with the chosen design, had a p99 of 194 to 237 ms while the hosts were busy.
`gateway-dispatch.md` traces that to one slow coordinator. A real network thus starts at 0.8%, and 0.9% with the failures. No run here
crossed 1% for those two causes alone, so the last 0.1 points on 1,000 machines are inferred, not reproduced.

## Decision

The default is `doubtful` with 2,000 ms, the stop and the preference. 1,500 ms has more margin, and is better where signers have CPUs of their own.
It is not the default because, in the two noisy runs above where all signers shared a machine, 1.43 attempts cost 5 ms of the median.
