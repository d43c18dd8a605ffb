# One commit at a time

## Problem

In the waves the gateways took 14 to 21% more CPU time per signature than 0.3.0, and about four times their roofline.

Five gateways at 900 requests/s on a shared Zen 5, by thread, in percent of a core:

| threads | each follower | the leader | switches a second, in all |
| --- | --- | --- | --- |
| Raft and its links | 24 | 39 | 10,500 |
| the log's writes, and apply | 22 | 24 | 14,300 |
| HTTP | 10 | 10 | 2,800 |
| the dispatcher | 5 | 23 | 3,100 |
| the signers' links | 2 | 18 | 3,300 |

The profiles are flat, and each wake-up costs about 100 µs whatever it does, since it starts with cold caches. A commit takes eight on each follower: the append, the
writer, its two or three waits for the disk, the acknowledgement, the commit index, the apply and its completion. Nearly every command was a commit of its own.

0.3.0 paused for a quarter of a commit's duration after a batch of several proposals. That had been removed for the sake of distant replicas, and with it the only rule that gave busy replicas fewer commits.
Under the same light load the present code takes a further 10% more, in no single place.

## Options

One build switched the rule every second, on all gateways at once. 12 CPUs beside compilers, 900 requests/s, groups of 3 of 4 and a round trip of 80 ms:

| the next live entry starts | commits/s | gateways, cores | p50, ms |
| --- | --- | --- | --- |
| at once | 1,171 | 3.18 | 88 |
| after the last one's apply, or 3 ms | 454 | 2.49 | 91 |
| after its commit, or 3 ms, and carries the commit index | 513 | 2.54 | 91 |
| after 1 ms | 463 | 2.54 | 92 |
| after 2 ms | 318 | 2.34 | 93 |

The compilers' writes stalled the disk during that run, so it says nothing about tails. With 900 signers and three gateways that saturate the 12 CPUs at 1,700 requests/s, without delay and on a RAM disk:

| variant | commits/s | p50, ms | p99, ms |
| --- | --- | --- | --- |
| at once | 551 | 39 | 106 |
| after the commit, or 3 ms | 436 | 36 | 97 |
| **after the commit, or 8 ms** | 416 | 34 | 78 |
| at once, with gateways and coordinators at nice -10 | 1,094 | 31 | 77 |
| at once, with a scheduler slice of 0.1 ms for them | 461 | 66 | 161 |

Waiting for the commit needs no rate and no estimate: an idle leader delays nothing, and a slow one makes fewer commits. It applies while the least round trip to a majority is at most 1 ms, so regions keep their pipeline.

| not built | reason |
| --- | --- |
| A higher priority for the registry | It needs a privilege, and helps only where signers share the machine. Beside releases of 500 it changed nothing, since their jobs already have a lower one. |
| Small entries are applied on Raft's thread | It saves two of the eight wake-ups. But any apply may read the disk, join a segment's writer or wait for a repair that needs that thread. |
| The two slowest followers get their appends in batches | Each follower answers a fifth of the calls, so it needs the results at once. |

## On the full topology

One run of each on 32 CPUs of a Zen 3, whose host stole 4 to 15% of their time. The gateways' CPU time per signature fell from 3.95 to 3.33 ms in `zone-loss-wave`, and from 2.53 to 2.20 in `wave`. The steal hid any change of the wait.

## One thread for the signers' links

The leader's eight workers switch 2,300 times a second for about 1,500 reports. `experiments/one-thread-for-signer-links` (on 3ab6f00f) moves those links to one thread after their handshakes.
In one run with 900 signers on a very busy machine, those threads took 9.6% of a core, against 7.2 and 10.1 in two runs without it. At most 2% of the gateways' time was to be gained, so it was dropped.
