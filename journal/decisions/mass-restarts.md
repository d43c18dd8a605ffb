# Restarts of coordinators and signers

[restart-backlog.md](restart-backlog.md) has the later trace on separate machines, and the changes that followed.

**Problem.** After all coordinators restarted, the longest wait was [the downtime and 1.9 s](coordinator-batches.md), against a limit of 1 s. A rolling restart may add 200 ms. `mass-restart` and `rolling-restart` now cover these roles.

| cause | change |
| --- | --- |
| While no coordinator has signers, the leader sends requests to any. Each reported them as blocked, which opens a circuit, and that releases two requests for each signature. The busiest groups ended 0.8 s after the others. | A coordinator reports nothing as blocked while its signers connect. |
| Each new signer caused a pass over all blocked requests. | One pass for each heartbeat. |
| A group whose members were offline waited for its next probe, for up to 1 s. | One coordinator keeps the probe. The first version let all keep it, which would have given a returning cheater six attempts at once. |
| A stopping coordinator was silent for 130 ms while it closed its signers' links, and lost its requests. | It first reports no signers, and finishes its requests. |

Added wait in milliseconds, with 90 signers, 150 groups and 300 requests/s on 12 CPUs of a busy machine, one run each. The downtime is 3,000. Each row has its own changes, but the second has the first three together.

| fault | before | after | limit |
| --- | --- | --- | --- |
| One coordinator is stopped and started. | 76 | 19 | 200 |
| All are killed. | 4,552 | 4,192 | 4,000 |
| A third of the signers are killed. | not run | 3,169, with the first version | 4,000 |

In the second row, the first attempts start 0.5 s after the processes: up to 250 ms until a signer dials, and three round trips. The backlog of 1,000 requests then takes 0.6 s.

## The full topology on one machine

There the limit is missed by far, and the changes show no effect. A first pair, 6.5 s before and over 10 s after with compilers on all CPUs, looked like a regression. Three further pairs did not repeat it.
They ran the first fault of `mass-restart` for 16 s, with 2,500 signers on 32 CPUs, of which other programs took 5 to 10. Each program had its own lab, and the later one has other changes too.

| program | added wait, ms | repeated dispatches |
| --- | --- | --- |
| before | 8,650; 9,630; 7,853 | 11,588; 25,911; 10,178 |
| after | 8,479; 9,042; 8,455 | 8,936; 16,155; 10,423 |

With 1,000 signers on 12 CPUs it was 7.9 and 6.8 s.
A profile of that last run shows all CPUs busy from the restart on:

- **Redialing costs as much as signing.** Each signer dials six coordinators five times a second, which took 3.8 cores, or 120 µs for a refused dial. It continues for each coordinator that has not started yet.
- The manifest is loaded six times, and 6,000 handshakes and pools take an estimated 7 s of CPU time.
- The oldest requests were dispatched two or three times, since their first results took over a second.

On separate machines the first two are spread over the signers. Two things were not built. A signer without coordinators could dial only one at a time, and hurry once that answers; it would then find a single returning one only after 1.5 s.
And the leader could divide its window among coordinators that have no signers yet, which each get all of it.

## The trace of both cases

At a1d3661 the full topology [added 6.0 to 6.7 s for the coordinators, and 7.2 to 10.3 s for the signers](where-the-time-goes-after-tuning.md). The machine for this trace, a Zen 3, had a load average of 100 to 500 on 32 CPUs.
So it counts events, CPU time and simulated time. The tools and the patches are in `experiments/mass-restarts`.

### The lab kept the signers down

It killed one process after another, and wrote the 3.7 MB of `cluster.json` after each start, which took 14 ms on a quiet machine. The last of 834 signers therefore started about 12 s late.
It also probed each starting node 20 times a second. In one overloaded run, the kills alone took 28 s. The lab now kills all nodes of a fault, starts them together, and probes one at a time.
That changes the measurement and not the product, so earlier figures for the signers' case cannot be compared with later ones.

### The protocol is within the limit

The simulator gives each node its own CPU, and has no process start and no TLS. It redials after 25 to 800 ms. Three seeds, with 150 signers, 240 groups, 6 coordinators and 900 requests/s by Zipf, in milliseconds:

| down for 3,000 | backlog | longest wait | end of the backlog, from the restart |
| --- | --- | --- | --- |
| all coordinators | 2,770 | 3,501, 3,518, 3,536 | 583, 581, 648 |
| a third of the signers | 780 to 1,370 | 3,131, 3,178, 3,292 | 358, 351, 640 |
| the same, if a signature releases 8 suspended requests and not 2 | | 3,143, 3,185, 3,203 | 210, 202, 387 |
| the same, if it releases all | | 3,134, 3,178, 3,203 | 269, 254, 380 |

**Wrong guess: the circuit of the busiest group.** Its backlog doubles with each round trip, but the oldest requests go first. A faster release gains 90 ms at most, so it was not kept.

With real processes of a development build, 60 signers and 20 requests/s, one run added 3,793 and 2,495 ms. After the coordinators' restart, all processes had started by 0.4 s, all links were up by 0.7 s, and the backlog was signed by 1.1 s.

### One machine's CPU time is not

One profile of 150 signers, 240 groups and 54 requests/s, less the CPU time without a fault. The last column multiplies it up, and is an estimate. The load itself takes about 12 of the 32 cores.

| fault | stage | CPU time | with 2,500 signers |
| --- | --- | --- | --- |
| coordinators | Refused dials while they are down, 32 a second | 9 ms a second for each signer | 22 cores |
| | Their start, with the cached manifest of 4,000 groups | 0.2 s each | 1 s |
| | Six handshakes and new nonce pools, in the first 7 s | 22 ms for each signer | 55 s |
| | Signing the backlog of 2,700 | 13 ms each, as in the full topology's wave | 35 s |
| signers | The kernel: the process, its pages and 11 sockets | 13 ms for each restarted signer | 11 s |
| | Hashing and decoding: the manifest, the approvals and the stored headers | 13 ms | 11 s |
| | Curve arithmetic: the shares' check, handshakes and nonce pools | 5 ms | 4 s |
| | The rest, with TLS and the coordinators' side | 10 ms | 8 s |

With 20 spare cores, that is about 4.5 s after the coordinators' restart and 1.7 s after the signers', against an allowance of 1 s. No stage dominates the signers' case, and the rollback checkpoints were not among the profile's first functions.
Late results then pass the dispatch timeout, and the repeated dispatches add to the load. On a signer's own machine, either restart costs under 50 ms of one core.

### Fewer dials

One signer while no gateway or coordinator listens, in three alternating runs of release builds:

| design | refused dials a second | CPU ms a second | cost |
| --- | --- | --- | --- |
| 0.3.0 | 6 to 7 | 1.8 to 2.0 | It finds a returning node up to 2 s late. |
| Every dialer hurries (kept) | 58 to 59 | 12.6 to 14.3 | 2,500 signers on one machine need all its cores. |
| The dialers of a role share one urgent round, until the first link | 11 | 4.1 to 4.2 | A signer's other links start after its first handshake, and a single returning node is found up to 1.5 s late. |
| A dialer hurries only once it has had a link | 6 to 7 at a start, and as today after a loss | 1.8 to 2.0 at a start | A signer that starts before the registry finds it up to 2 s late. |

**The shared round was not kept.** It saves CPU time only where signers share a machine, and adds a handshake to the wait everywhere. In one small run each, all links were up after 0.7 s without it and 1.3 s with it, but the load differed.

**The same dials probably slow the lab's first start.** 2,500 signers are ready after 13 to 18 s with six coordinators, against 9.6 to 10.5 s with 0.3.0. They start together with the gateways and coordinators, each of which validates the manifest
for about 3 s of CPU time before it listens, and competes with the dials meanwhile. The last row removes that difference in CPU time. Its effect on the start of the full topology was not measured.

### The extended backoff plays no part

A restarted coordinator can lack signers for 8 s [while three others are connected](zone-return.md#reconnections-after-a-restart). After all coordinators were killed, a signer has no link and hurries, and a restarted signer has never had a link, so neither extends its backoff.
The known issue stays: without the extension, the handshakes and pools of a returning zone would again come within 2 s.

## The first start

With six coordinators and delays, 2,500 signers on one machine take 13 to 18 s to become ready, where 0.3.0 takes about 10 s. The probable cause is the short backoff for a stopped listener, which also applies before the first link.
While none of its eleven peers listens, a signer dials 58 times a second and takes 13 ms of CPU time a second, against 6.5 and 2 ms under 0.3.0. For 2,500 that is all 32 cores, while the listeners validate the manifest.
`experiments/mass-restarts/first-dial.patch` would use the regular backoff until the first link. The one full-size run without it failed on an overloaded machine, so the cause is unconfirmed, and the patch is untested.
It was left out: on its own machine a signer spends about 1% of a core on those dials, and the patch adds an option.
