# The signer's CPU time

Problem: T4 asks for 0.7 times the signers' CPU time of 0.1.0, while P10 adds a sync to every round. **The target is missed: the ratio is 1.15** with one
attempt per signature and the audit logs on tmpfs. A real disk and covering sets both raise it.

## Roofline and counts

For one round, of which a signature has ten. Counts are from `strace` over 400 single rounds, and shares from `perf`.

| resource | floor | measured |
| --- | --- | --- |
| cryptography with warm caches ([arithmetic.md](arithmetic.md)) | 104 µs | the whole round takes 170 µs in a burst, and 556 µs alone |
| wake-ups | 1, and those of the disk | 1.2 on tmpfs, 4.7 on a virtual disk |
| system calls | 5: wait, receive, write, sync, send | 8.4: also a second `epoll_wait`, two for the standby timer and 0.25 `getrandom` |
| threads and channels crossed | 0 | no thread; one channel carries the request for the sync |
| bytes written to the log | about 700 | the same; the disk writes whole blocks |

| part of a single round | share |
| --- | --- |
| cryptography | 40% |
| kernel | 14% |
| allocator and copies | 13% |
| state machine and protocol | 11% |
| runtime | 8% |
| TLS, framing, JSON and the rest | 14% |

The next limit is cold caches. The same code takes three times as long alone as in a burst. So the remaining lever is more rounds per wake-up,
which only the coordinator can arrange.

## Each change

`measure_cost_per_round` lets several executables take turns after each round, so that a busy host affects them alike:

```sh
FROSTPROOF_SIGNER_PROGRAMS=/a/frostproof-signer:/b/frostproof-signer TMPDIR=/dev/shm \
  cargo test -p frostproof-signer --test process -- --ignored --nocapture measure_cost
```

CPU per round in µs, on a 32-core AMD EPYC that compilers were overloading. All but 0.1.0 were built without link-time optimization, which costs about 5%.

| cumulative change | single rounds, three runs | a fourth run | wake-ups | bursts of 128 |
| --- | --- | --- | --- | --- |
| 0.1.0 | 399, 459, 430 | 464 | 1.2 to 1.6 | 145 to 159 |
| P10 through the audit thread, fair queues, the stricter self-check | 558, 690, 638 | | 3.2 to 3.6 | 174 to 189 |
| the link's task runs the state machine, with no channel | 541, 664, 616 | | 3.2 to 3.4 | 173 to 191 |
| a lone round skips the fair queue; fewer allocations and notifications per record | 542, 639, 605 | 646 | 3.1 to 3.5 | 164 to 181 |
| a lone record is synced on the signing thread, with a standby thread (shipped) | | 556 | 1.2 | 170 |
| every record is synced there, unguarded (`experiments/unguarded-sync/`) | 452, 524, 505 | 538 | 1.2 to 1.5 | 156 to 177 |

The wrong guess was the channel, for which 14% had been estimated. It gave 3 to 4%; the old loop is in `experiments/round-robin-signer/`. The hop to the
audit thread and back cost 14%.

The unguarded variant lets a hung disk silence the signer, so that it accuses nobody. In the shipped one the signing thread leaves the runtime for the sync, and a
standby thread takes over the tasks after 10 ms. Such a sync does not overlap the signing, yet the reply comes sooner than through the other thread (1.06 against
1.13 ms on the disk). Bursts, and disks whose last sync took over 1 ms, use the audit thread and its overlap.

## In a cluster

`frostproof-lab run steady --signers 500 --groups 800` on a quiet machine of 8 cores, with all data on tmpfs; three alternating runs. 180 requests/s load each
signer as 900 do in the full topology, and 700 use about three quarters of the machine. Signers' CPU per signature and p99, in ms:

| build | CPU at 180/s | p99 | CPU at 700/s | p99 |
| --- | --- | --- | --- | --- |
| 0.1.0 | 5.36, 5.45, 5.17 | 86 to 88 | 4.56, 4.47, 4.60 | 98 to 99 |
| through the audit thread, `extra_sets = "never"` | 6.43, 6.33, 6.35 | 88 to 89 | 5.67, 5.71, 5.59 | 114 to 119 |
| shipped, `extra_sets = "never"` | 6.35, 6.20, 5.89 | 88 to 90 | 5.24, 5.37, 5.05 | 106 to 115 |

So in a cluster the direct sync gains 3 to 8%, less than the benchmark above says. In an earlier series, covering sets at 2.31 attempts per signature raised
the second row from 6.4 to 7.2 ms to 11.0 to 12.3 ms.

## A second profile, on an Intel Xeon

The host has 32 virtual CPUs with IFMA at a nominal 2.1 GHz, shared with compilers. Builds use the release profile. `perf` sampled 150 signers at
150 requests/s, with `extra_sets = "never"`; a round took 534 µs. The warm times are from the `step_times` example on the same host.

| part of a round | share | µs |
| --- | --- | --- |
| vector arithmetic | 24% | 131 |
| nonce commitments, in dalek | 10% | 54 |
| SHA-512 and SHA-256 | 8% | 42 |
| inversions and scalar arithmetic | 6% | 33 |
| the envelope's signature | 3% | 15 |
| libc: allocator, copies, system call wrappers | 12% | 66 |
| kernel | 9% | 47 |
| about 500 other functions, none above 0.7% | 28% | 146 |
| *the cryptography alone, warm* | | *265* |

So the roofline of 0.9 ms per signature belongs to an idle Zen 5 core. Here the warm cryptography takes 2.65 ms, and T4 allows 3.5 ms. That leaves
85 µs per round for all else, which takes 260 µs. The guess that cold caches also slow the arithmetic was wrong: it costs the same in a burst.

| change | effect by itself | verdict |
| --- | --- | --- |
| `O_DIRECT` for the audit log | A C loop of 600 writes and syncs: 125 to 82 µs of CPU, 373 to 326 µs elapsed, three sleeps either way | Kept, but a cluster shows less than half of that. |
| `O_DSYNC` in place of `fdatasync` | 125 to 121 µs, and 82 to 81 µs | Rejected. |
| The self-check verifies the Lagrange coefficient without computing it again | 17 products and an inversion fewer; not timed apart | Kept. |
| Without IFMA, a key stores 2^128 times itself | Half the doublings per verification, and 128 more at a key's first use; not timed against the old code | Kept. |
| SHA-512 from `graviola` (`experiments/graviola-sha512/`) | 6.7% of the profile before, 6.9% after | Rejected. |
| Rotations in place of `vpmullq` (`experiments/rotation-fold/`) | Building a round: 111, 113, 112 µs before; 111, 111, 109 µs after | Rejected. |

Three such clusters ran at the same time, so that the host affected them alike. Each row is one run, in ms of the signers' CPU per signature:

| audit logs on | requests/s | 0.1.0 | before | with the kept changes | ratio to 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| tmpfs | 300 | 5.00 | 5.91 | 5.81 | 1.16 |
| a virtual disk | 100 | 5.38 | 7.18 | 6.98 | 1.30 |
| a virtual disk; this build also had the rejected SHA-512 | 100 | 5.43 | 7.11 | 7.21 | 1.33 |

**T4 stays missed.** These clusters were far below capacity. The next candidates are a link order that puts a round's 560 functions on few pages, and
syncs without the inode write.

## Memory and start-up

**T12's 10 MB is missed** in the release profile. After releases of 500, the largest `frostproof-signer` had 11.4 MB resident, of which 2.9 MB were anonymous. The rest is
shared: 6.7 MB of the executable, nearly all of which the kernel maps around page faults, and 1.9 MB of libraries. `malloc_trim` after a burst
(`experiments/burst-heap-trim/`) gave 11.0 and 2.5 MB in one run, and was rejected. Unmapping start-up code would lower the figure and free nothing, so it was
not built. The audit log's padding is now written 64 KiB at a time, in place of up to 1 MiB: anonymous memory after 30 bursts of 128 fell from 4.3 to 3.5 MB, in one run.

About 40% of a first start is the subgroup check of each verifying share in the manifest, one scalar multiplication each. A restart skips it. No faster
design was built.

## Not built

| lever | why not |
| --- | --- |
| Commitments that need no decompression | An estimated 6 µs of a warm round, for twice the bytes and a second wire format beside that of older signers. |
| Eight rounds across the vector lanes | It helps only in bursts, whose rounds already cost a third of the others. |
