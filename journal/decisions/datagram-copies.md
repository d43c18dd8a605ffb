# Lossy links: copies as datagrams

## Problem

With 1% of loss and 10 ms of jitter on the distant members' links, the p99 should stay within 1.25 times the lossless median, or about 110 ms. [Scheduling](lossy-links.md) cannot do that:
any repair that waits for the receiver costs a round trip of 80 ms.

## Method

`experiments/datagram-copies` puts two thirds of the signers behind a forwarder that delays and drops real packets, with an MTU of 1,500 and CUBIC. The loss starts a second before the measured load, so detection is included.
Unless a row says otherwise: 600 signers, 1,000 groups, two coordinators, 250/s for 20 s, on 12 CPUs. The machine was shared with compilers, at load averages of 80 to 170. Times are in ms, one figure for each run.

## Options

All copy ciphertext by its offset in the TCP stream. Copies of whole messages would need their own sequence numbers and encryption, and a rule for two different messages under one number.
Here a peer that sends different bytes on the two paths has sent the receiver one stream, as if it had withheld the other, so no equivocation that the receiver could have seen is lost.

| design | p99 | p99.9 | attempts | MB on the link |
| --- | --- | --- | --- | --- |
| No loss, no jitter (the median is 86 to 90) | 97, 204, 105, 95, 98 | 111, 278, 132, 130, 130 | 1.04 | 118 to 141 |
| TCP alone | 293, 322, 269 | 458, 418, 394 | 2.3 to 2.5 | 240 to 288 |
| TCP with BBR and a minimum retransmission timeout of 10 ms | 264 | 348 | 2.2 | 228 |
| A copy on a second TCP connection | 180, 183 | 254, 221 | 1.2 | 280, 304 |
| One datagram | 123, 142 | 211, 209 | 1.2 | 258, 299 |
| Two datagrams, each link judged only by its own losses | 199 | 243 | 2.1 | 493 |
| **Two datagrams, and the listener's links share their evidence** | **106, 111, 350, 122, 114, 110** | 111, 127, 403, 139, 122, 122 | 1.1 | 369 to 438 |

- **A second connection fails on busy links.** A loss stalls a connection for a round trip or more, so a busy link often has both stalled. One datagram fails in the same way when TCP is stalled.
- **Most links are too idle to notice 1%.** Judged alone, each must first delay a signature.
- **The copies replace the extra signing sets,** so the CPU time did not rise: 81 to 94 s against 87 to 93 s without them. The lossless runs sent at most 522 datagrams, against 300,000.
- The runs with 204 and 350 used a fifth less CPU time than the others, and the latter had a median of 138 with few retries. So something delayed all requests. The lossless one shows that this needs no copies. It was not traced.

| other conditions, two datagrams | p99 |
| --- | --- |
| 0.5% of packets start a burst of 2 ms in their flow | 104; another run had the general delay, and 3,389 |
| 3% of loss | 355, 129 |

A burst hits TCP and UDP separately in this model. A real one can take all three copies.

## Throughput

The first guess was that only the repair matters. With 15 signers that are in every group, each link carries over 200 kB/s, which is all that CUBIC allows at that loss.

| 15 signers, 250/s | p50 | p99 |
| --- | --- | --- |
| CUBIC, without and with copies | 4,253 and 6,168 | 24,000 and 28,000 |
| BBR from the start, with copies | 95 | 109 |
| **A link selects BBR when it starts to send copies** | 96, 94 | 331, 104 |

BBR is not selected for lossless links, since its pacing and its probes of the round trip were not shown to be free there.

## Slow start

Releases of 500 packages, 5 s apart, beside 100/s on 120 signers, without loss. One run each, of four releases.

| TCP | median | longest |
| --- | --- | --- |
| CUBIC | 759 | 983 |
| With an MTU of 60,000, which hides slow start | 386 | 575 |
| BBR | 529 | 787 |
| `tcp_slow_start_after_idle = 0` | 451 | 854 |
| `initcwnd 200` and `initrwnd 200` | 381 | 476 |

So slow start doubles a release's time on a real network. No socket option sets the window, so the manual names the settings. The runs with the large MTU and without the idle restart sent a few thousand datagrams at most, after real or false losses.

## Separate machines

The question was whether the general delay of some runs is due to the shared machine, and whether the p99 holds across real kernels.
Four virtual machines with 24 cores of AMD EPYC, tunnels with an MTU of 1,500, and BBR as the default. The load was the same, and the loss preceded the warm-up. In the order of the runs:

| build | link | p50 | p99 | attempts |
| --- | --- | --- | --- | --- |
| copies | 80 ms | 90 | 100 | 1.02 |
| copies | with loss and jitter | 105 | 128 | 1.02 |
| before | the same | 107 | 253 | 2.57 |
| copies | the same | 98 | 110 | 1.01 |
| copies | the same | 115 | 956 | 1.01 |
| copies | with jitter only | 206 | 624 | 1.01 |

The copies work there too. But the general delay came back in the last 7 s of the fifth run, and lasted through the sixth, which had no loss. So it is neither that machine's nor due to loss.
Virtual machines that lack CPU time would look like this, and so would a limit on the requests in flight. The phases of such a run should be profiled next.

## What remains

The target is met in some runs only: without the general delay, the p99 is 1.21 to 1.41 times the lossless median, against 2.8 to 3.6 before. The jitter alone takes 8 of the 22 ms that it allows, and the lossless p99 is 9 ms or more above its median.

## Independent check

One link with copies took 120,000 extra datagrams from its peer's address: replayed, truncated, oversized, far ahead in the stream, or with another token.
All 800 frames arrived intact, and the resident memory grew by 0.5 MB. Only wrong bytes with the token, at an offset that the stream then reaches, end a link.
