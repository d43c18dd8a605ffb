# A member's time in a release

**Problem.** Once [TCP's window](receive-windows.md) is open, an attempt of a release still takes 110 to 190 ms on separate machines, against 85 for a single request.

## Where it goes

The traces of those machines show when each member's shares left. A distant member that is alone on its 2 cores needs 35 to 60 ms for 300 shares. But the 15 members of a group are spread over 48 machines at random,
so in the releases that were read, two or three shared one, and those finished last: 223 ms after the call for three on one machine, against 103 to 121 for the others. The limit of 135 ms assumes one member for each machine.

So the slowest members compute, and wait for neither a disk nor a link. `perf` of members with two workers on two CPUs of a Xeon, in releases of 500 with payloads of 2 kB and the audit log on a RAM disk:

| µs per share | AVX2 | IFMA |
| --- | --- | --- |
| the limit: `step_times` for batches of 64, and about 10 for hashing the payload | 104 | 70 |
| workers | 135 | 88 |
| the reading thread, including the lab's records | 29 | 27 |
| the audit log's thread | 6 | 5 |

That is 1.6 to 1.7 times the limit, with the changes below. Outside the arithmetic and the hashes, only copies reach 3%. The wait for a real disk was not measured here; the separate machines spent 1 to 5% of their time on it.
Two suspects were wrong: a signer has used one worker for each core since [its quanta](signer-batches.md), and superseded attempts are under a tenth of the work once the window is open.

## Each change

Virtual CPUs differ by 30% here, so CPU times are scaled by the time of the constant-time multiplications, of which each share has three. The first four rows ran side by side, as three signers each of one cluster (`experiments/release-quanta`).

| variant, AVX2 | µs per share | on the reading thread | largest signer, MB | verdict |
| --- | --- | --- | --- | --- |
| quanta of 32 | 190 | 58 | 29 | |
| up to 64 under a backlog | 185 | 57 | 30 | Kept. |
| up to 128 | 182 | 56 | 32 | Rejected for its memory. |
| that, and no refill of the reserve between a release's jobs | 182 | 48 | 32 | The second part was kept. It saves nothing, but moves 9 µs behind the last share. |

`step_times` promises more: 112 µs in a batch of 32, 95 in one of 64 and 90 in one of 128. But the first quanta of a burst are small, and each mixed the headers of all coordinators, whose keys then got no wide tables.

The refill had undone the deferral of replacements: whenever the workers were busy, the reading thread derived eight more nonces, and the next reply took them. A single request beside a release still gets its replacement in its reply.

With 15 members on six pairs of CPUs, both changes with quanta of 128 moved the last distant share from 127 and 128 ms to 126 and 121, in two alternating pairs of 15 releases. Releases of 1,200, which need their replacements, took 293 and 283 ms against 300 and 330.

## Replies and the congestion window

In half of the releases on separate machines, 30 to 120 results were committed 30 to 67 ms after their last share had left, all together and through one or two coordinators. Aggregation and verification were the suspects, but the other results took 2 to 5 ms.

The probable cause is the signer's congestion window, which counts packets. It was 16 to 18 on nearly all sampled links, and 4 on 2% of them, where BBR was probing the round trip. A release uses 60 distant links. Each quantum took a few rounds from every coordinator,
and so sent a small packet on every link. The stalled links themselves were not sampled.

| option | verdict |
| --- | --- |
| Space out a link's writes as its window fills | Not built. It needs a timer and `TCP_INFO` in every link, and delays the last share also when nothing would have stalled. |
| Hold replies until a link's last round | Not built. One round that waits for a policy would need a timeout for the others. |
| Another congestion control | It would override the machine's choice, and CUBIC restarts its slow start after each pause. |
| **Coordinators take turns of 64 rounds of a release, and what was verified together is signed together** | Chosen. |

| two alternating pairs, 15 members on 11 pairs of CPUs | turns of one round, quanta up to 128 | turns and quanta of 64 |
| --- | --- | --- |
| packets of replies on a link: median; 90%; most | 7; 10; 16 | 4; 5; 9 |
| the last distant share, median, ms | 110, 115 | 107, 113 |
| attempts per package | 1.05, 1.06 | 1.05, 1.11 |
| largest signer, MB | 34, 33 | 31, 31 |
| the median of three releases of 10,000, one pair, ms | 1,690 | 1,570 |

A window of 4 still stalls some links. The cost is that a release's round can wait for 64 rounds of each other coordinator. Single requests and backfill keep their turns of one round.

## Not changed

A coordinator builds a package in 96 µs with AVX2 and 43 with IFMA, at any batch size from 8 on, and already spreads chunks of about 32 over its cores. Smaller chunks would gain 1 to 2 ms, by calculation.
Aggregation and the leader's verification take under 13 µs each. The self-check is untouched.
