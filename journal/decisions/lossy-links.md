# Lossy links: jitter looked like queueing

## Problem

On separate machines with 1% loss each way and 10 ms of jitter on the distant links, p99 was 271 to 287 ms and p99.9 351 to 362. Release 0.1.0 had 229 and 294, and T15's limits are 120 and 135.
We suspected the lost segments: that they inflate the margin, exhaust the retry budget or empty the nonce pools. The cause was the jitter. Times below are in ms.

## Reproduction

The test machine's kernel has no `netem`, so **no run here has real TCP losses**. Two models stand in. In both, a lost segment blocks the later ones, and arrives a round trip after the next segment,
or a round trip plus 200 ms late if that is sooner. A write is one segment, as at the separate machines' MTU of 60,000. Neither has a congestion window, lost acknowledgements or lost retransmissions.

- **Virtual time** (`tests/loss_model.rs`): 2,500 signers, six coordinators, 900/s, a round trip of 83 and no gateways. Signers wake after an exponential delay.
  With a mean of 5 ms, p99 is 278 to 285 and p99.9 356 to 375. That mean was picked from two because it matches.
- **Real processes** (`experiments/lossy-links`): 600 signers and two coordinators at 250/s, with all data on a RAM disk. They used 4.5 of their 12 CPUs, and other work 5 to 18 further ones.
  p99 is 269 to 276 and p99.9 371 to 374, with nothing fitted.

## Profile

The model before any change, seed 1:

| loss | jitter | wake-up | p99 | over 140 ms | requests with one set | queueing estimate | margin | median start of the retry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 10 | 2 | 101 | 0 | 100% | 4.2 | 46 | |
| 1% | 0 | 2 | 190 | 1.7% | 0.5% | 1.6 | 19 | 110 |
| 1% | 10 | 2 | 234 | 3.0% | 8% | 5.6 | 49 | 144 |
| 1% | 10 | 5 | 280 | 6.3% | 42% | 7.6 | 71 | 162 |
| 1% | 20 | 5 | 365 | 10.9% | 90% | 9.1 | 96 | 200 |

Loss alone gives the expected two round trips, and hardly moves the margin. Jitter counts as queueing, which has two effects. The margin grows to five times the jitter, and every retry waits for it.
And no covering set started once the estimate came near 10 ms, however frequent the stalls were.

A run with real processes agrees. Of 7,225 requests, 43% had one set, and they were 357 of the 443 over 150 ms. The retries started after 162 ms (quartiles 151 and 174), far before the half second that an
empty retry budget imposes. Only 78 slow requests had none. The pools were not instrumented, but in the model the round trip, the jitter and the margin explain the retries' start.

## Options

The model at 1% loss and 10 ms of jitter. Ranges are of three seeds. The letters are those of `variants.patch`.

| design | p99, wake-up 2 | p99, wake-up 5 | verdict |
| --- | --- | --- | --- |
| none | 234 to 236 | 278 to 285 | |
| **r**: a set starts a third of the margin after the slowest member's latency, if some attempt lacks only one share | 200 to 201 | 238 to 242 | Kept. It extends the near members' rule. |
| **q**: from 5 ms of queueing, the idle fraction falls inversely and not linearly, and covering ends at 20 ms | 233 to 236 | 264 to 268 | Kept. Nothing changes below 5 ms. |
| **both** | 199 to 200 | 219 to 222 | |
| m: the margin follows the distance from the median to the ninth decile | 212 to 215 | 273 to 279 | Up to twice the retries on shared CPUs with stalls, and more without. |
| s: so does the queueing estimate | 226 to 232 | 253 to 256 | With r, 214. On shared CPUs without any stall, p99 at 500/s then rose from 119 to 157. |
| both and p: a member counts as stalled sooner | 198 to 199 | 214 to 217 | Too little for a third change. |
| r and z: that set starts at any queueing | 200 | 235 | Feedback returns: on shared CPUs at 850/s, the median rose from 195 to 1,270. |
| both, p, and d, l or y: demoted members join that set; each late share ends a demotion; that set is shed later | 197 to 199 | 215 to 216 | No gain. |

## With real processes

Three alternating runs of each build, with seeds 71 to 73 in that order. Every promise that a run exercised held.

| scenario | figure | before | after |
| --- | --- | --- | --- |
| lossy links | p99 | 275, 276, 269 | 209, 239, 208 |
| | p99.9 | 374, 373, 371 | 337, 359, 320 |
| | median start of the later attempt | 161, 160, 158 | 110, 115, 109 |
| | attempts | 1.76, 1.90, 1.91 | 1.98, 1.85, 2.07 |
| `wave`, 600 signers, 250/s, releases of 140 | p99 | 94, 96, 95 | 93, 94, 91 |
| | p99.9 | 178, 180, 180 | 170, 172, 170 |
| | attempts | 1.68, 1.70, 1.73 | 1.70, 1.70, 1.77 |
| `intermittent-members`, 600 signers, 250/s, 45 s | p99 | 94, 98, 91 | 95, 93, 105 |
| | p99.9, which is about eight requests | 102, 178, 176 | 142, 169, 176 |
| `steady`, 120 signers on four CPUs, 600/s | p99 | 203, 112, 106 | 114, 152, 104 |
| the same at 850/s | p99 | 236, 314, 174 | 264, 207, 170 |
| | attempts | 1.02 to 1.03 | 1.03 |
| `intermittent-members` on those CPUs, 1,100/s | p50 | 113, 144, 114 | **117, 153, 140** |
| | p99 | 411, 700, 393 | 446, 576, 531 |
| | attempts | 1.07, 1.03, 1.08 | **1.25, 1.09, 1.17** |

The last rows are the cost. Signers that are saturated and also stall often get more extra sets, and the median rises by 4 to 26 ms. We did not separate the two changes there, and suspect q. We accept it because
real links have jitter, while real signers have CPUs of their own.

The retry feedback does not return. In `tests/saturation.rs` without stalls, from 700 to 1,000/s, both builds make 1.01 attempts and at most 0.002 retries per request. With one seed, p99 was 341, 844 and 7,993 against 240, 844 and 7,272.
In the wave model, p99.9 falls from 173 to 165. The simulator passed 5,000 seeds, and 100 with `--isolation`.

## What remains

T15 is still missed on lossy links. Even with three sets, 1.6 to 2.2% of the model's requests take a second round trip without any jitter. About 2% of distant shares are lost, so two sets of five distant members
both fail in 0.9% of requests, and a loss also blocks the link's later messages. P4 allows no more sets at the start. One round trip at p99 thus needs redundancy in the transport, such as each small message on two connections. That was not built.

At 3% loss the model's p99 stays at 371 to 372, which is TCP's own recovery. The p99.9 of `intermittent-members` also stays at two round trips: in the model 0.2% of requests take them, before and after.
