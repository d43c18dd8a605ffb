# Covering sets in place of predicting stragglers

## Problem

0.1.0 started an extra set only without members that had been silent for long. That predicts a paused process, and nothing else: with
members that stall at random, the p99 was two round trips. The prediction is in `experiments/predicting-coordinator`.

The new rule is to omit every distant member from one of at most three sets, while capacity is spare. Choosing the sets was easy.
Deciding what is spare took four attempts. [covering-by-risk.md](covering-by-risk.md) replaced this rule, which is in `experiments/uniform-covering`.

## The model

`wave_model.rs`, three seeds, with no shared CPU. Times are in ms, at a round trip of 80. The prediction's row is from `coordinator-stragglers.md`.

| design | p99 | p99.9 | over 140 ms | attempts |
| --- | --- | --- | --- | --- |
| one set | 171 | 173 | 1.7 to 1.9% | 1.04 |
| prediction | 96 | 176 to 177 | 0.3 to 0.5% | 1.53 |
| covering the distant members | 81 to 82 | 130 to 151 | 0.1% | 2.40 to 2.46 |
| covering all members | 81 | 121 to 143 | 0.1% | 2.91 |

## When to shed

1. **Delay over the median of recent pings**, up to an eighth of the round trip. In an overload with waits of 15 s, two extra sets
   still started for every five requests: the pings were slow too, and the baseline followed them.
2. **Delay over each link's minimum.** That shed all extra sets in an overload. But on one machine at 900/s without any fault, it
   settled at 2.14 attempts and a p99 of 141 ms, against 96 ms with one set. At 400/s it covered everything, at 97 ms. A median delay of
   4 ms is already a long tail. A lower fixed limit would never cover on separate machines with jitter and real disks.
3. **A limit that grows with the rate of real stalls**, from a sixth of the timeout margin to all of it. Queueing is then accepted only
   where it buys something. Without faults it still took 1.22 attempts, and 96 ms against 92.
4. **The same from a sixteenth.** Chosen. Without faults on separate machines it takes 1.00 attempts. The price is that about the first
   ten stalls at each coordinator cost a second round trip.

This keeps one number from history, how often anyone stalls. It does not predict who will.

## Against the prediction

One run each, alternately with 61f9eda. Cells are p50, p99, p99.9 and attempts. These compare whole releases, so the new signers also sync their audit logs.

| machines and load | rule | 61f9eda | covering sets |
| --- | --- | --- | --- |
| 32 Zen 3 vCPUs without IFMA, 2,500 signers, 900/s, all data on a RAM disk: no faults, 8 s | 3 | 87, 92, 97, 1.00 | 89, 96, 101, 1.22 |
| the same, intermittent members, 12 s | 3 | 88, 185, 203, 1.44 | 92, **105**, 196, 2.43 |
| the same, the wave's faults within 22 s | 3 | 89, 125, 227, 1.36 | 93, **192**, 307, 2.25 |
| 8 cores, 800 signers, that wave without releases at 290/s | 3 | 89, 126, 204, 1.39 | 123, **312**, 405, 1.47 |
| 8 cores, 600 signers, the same at 225/s | 4 | 85, 111, 191, 1.40 | 89, 118, 209, 2.36 |
| separate machines, the wave's first 18 s | 4 | 100, 123, 201, 1.56 | 103, 124, 200, 2.33 |

Covering wins where nothing predicts a stall. In the wave, for which the prediction was made, it is at best equal, and takes half as much
CPU time again. At 225/s it cut the requests over 150 ms from 44 to 26, but the p99 then falls on the near stragglers, whose timeout margin the
added queueing had raised to about 28 ms.

The two bad rows are unexplained, and the first was not repeated with rule 4. There, nine requests in ten were covered, so shedding was not
the cause. The machine ran at 21 of 32 cores against 14.5, and may have had too little left for the bursts of a release, a kill and a ban.
The second was slow throughout, at 4.5 of 8 cores.

## Releases

| release | machines | 61f9eda | now |
| --- | --- | --- | --- |
| 500 | separate | 502 and 531 ms | 358 and 494 ms |
| 500 | one, Zen 3 | 641 and 662 ms | 534 and 566 ms |
| 10,000 | separate | 4.0 s | 3.7 s |
| 10,000 | one, Zen 3, before the change below | 3.8 s | 6.1 s |

Each coordinator counted only its own packages in a member's queue, so near members were chosen for nearly every package. Selection now weighs the
queue three times. In the model that takes 10,000 packages from 2.16 s to 1.76 s, against a floor of 1.75 s. A weight of six chose members twice
as distant for a burst of only 60.

The aims of 2.5 round trips and 2.5 s are missed. A member signs two thirds of a release on one thread, so 2.5 s needs under 0.36 ms per package
and 200 ms under 0.3 ms. On the Zen 3 machine, signers took 0.74 ms per package on average over the run with 61f9eda.
