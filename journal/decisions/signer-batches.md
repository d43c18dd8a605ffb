# A signer's quanta, classes and workers

**Problem.** Signers use three quarters of the cluster's CPU time. Each verified and signed one round at a time, on one thread by default, and knew no priority. So a release took as long as one core needed for it, and a live request waited behind backfill.

All figures are from 12 virtual CPUs of a Zen 5 that compilers shared, with the signers' data on a RAM disk. Equal runs differ by 20%, so only large differences count. The arithmetic and the other roles changed at the same time, and most changes here were not measured by themselves.

## Design

A *quantum* holds rounds of one class, of any groups and coordinators. It takes one call to verify and one to sign, and the audit log is synced between them. The replies that are ready together leave in one message for each link.

| option | verdict |
| --- | --- |
| Fork and join within a slice, as `worker_threads` did | The thread that reads the links waits for the slowest worker, so a single request waits for a whole slice. All threads start at once. Removed. |
| One job that verifies and signs | The nonce would leave its pool before the policy has decided, and the sync would not overlap the signing. Not built. |
| A job for each stage, with results as inputs | Chosen. Up to 16 single requests stay on the reading thread, so a lone request changes no thread. |

Each class has its own limit on jobs and its own threads, and within a class coordinators and then groups are served in turn. With strict priority, a coordinator that calls all its rounds single would starve the others' backfill. Now it gets its equal part of that class, and the kernel's weights keep the other classes running.

### Priorities

15 signers, a backfill beside 200 live requests/s, no delay on the links. Each figure is one run's live p99 during the backfill, in ms; before it, the p99 was 15 to 28.

| backfill's threads | p99 |
| --- | --- |
| normal priority | 126 |
| nice 10 | 98, 729 |
| `SCHED_IDLE` | 81, 85 |
| nice 10, `SCHED_BATCH` and a slice of 20 ms | 49 |
| nice 15 with that slice (chosen) | 73 |

From Linux 6.12, a waking thread preempts one with a longer slice at once. That gives what `SCHED_IDLE` gives, which was rejected because any busy thread leaves it 0.3% of a core. Releases first ran at normal priority: beside one of 10,000 packages, other groups' p99 was 430 to 505 ms, and 240 at nice 10. So they got 10, and backfill 15 to stay below them. For releases of 500, no priority made a difference beyond the noise.

### Limits

One group at 20,000 signatures/s and a round trip of 140 ms has about 3,000 rounds in flight at each member. So a link's pool can grow to 4,096, a group may have 8,192 rounds pending, and `rounds_per_second` is 100,000, since 20,000 left nothing for a second attempt. The audit quota applies only to a low disk. This is arithmetic: the machine could not reach that rate.

## Why no nonce signs twice (P5)

1. A nonce still leaves its pool in one place, `sign_quantum`, on the state machine's thread and after all checks. It moves into one job beside one verified round, and signing consumes it. A second round with that commitment finds nothing, in whichever job or class it is.
2. A job's result is dropped unless its link existed when the job started. So no share or commitment of an ended link reaches a new one.
3. The state machine draws the random bytes, and a job only derives nonces from them. Each order names its pool. A pool loses its id whenever it drops its nonces (a clock jump, expiry, a ban), and accepts no order of another id. So a restored snapshot that drops its pools also drops what its jobs were deriving.
4. A snapshot that is taken during a signing job holds a nonce that is bound to its package, so all copies compute the same share. That was already true of a share that waited for the disk. The VM generation counter is still read before each message leaves.
5. A verification under a replaced keyring is repeated. A round that was approved before a reload is signed with the keyring that approved it, as before.

## The sparse case

`strace` of one signer showed about 190 wake-ups for 23 shares in 12 s, of which the rounds caused a third. Polling the approvals twice a second caused another third, since tokio's timer wheel wakes twice for each long timer. That poll and the header report now happen when the signer is awake anyway, and the timer fires only when it is not. The gain is an estimated 3 to 4% at full size, below this machine's noise. inotify was rejected: a user has 128 instances by default.

The rest of that profile is flat. No function has 5%, the kernel has a quarter and libc a seventh, and the same code takes several times as long as in a burst.

## What failed

| attempt | result |
| --- | --- |
| mimalloc once workers start (`experiments/signer-mimalloc/`) | 1.17 and 1.15 ms per signature against 1.10, and 124 to 184 MB resident against 62. |
| Higher trim and mmap thresholds in glibc | 1.12 against 1.10. |
| Quanta of 16 without workers | The simulator's isolation seed 1 failed: other groups' p99 rose from 86 to 137 ms. They stay at 8. |
| Workers that idle for 5 s | Each heap kept its peak: 31 MB resident after a few releases with 32 threads. They now end after 1 s, and the last one trims the heaps. |

The wrong guess was that the allocator's 9% of a busy signer would vanish with a faster one. It is probably cache misses on rounds that waited in a queue. A round still makes dozens of allocations.

## What remains

In bulk, a signer's time is 65% workers, 22% the reading thread, 7% compressing the audit log and 6% writing it. The next steps are one buffer for a whole quantum, from the frame to the reply, and freeing a round on the worker that has it in its cache. Workers also free blocks of the reading thread's heap, so a preempted one can briefly hold its lock.

## Independent check

Reading found no way to reuse a nonce or to release a share before its record. The new in-toto parser and that of 0.3.0 agreed on a million generated statements, of which both accepted 297,106.

**Memory did not return after a backfill.** With 32 workers, 24 groups and 3 coordinators, it levelled off near 95 MB and then stayed at 65 to 72 MB. Only 4 MB of the arenas were in use.

| cause | size | change |
| --- | --- | --- |
| `malloc_trim` skips the top of each thread's arena, and glibc had raised its trim threshold | 1 MB per worker | A worker that ends lowers the threshold and frees a block, which trims its arena. The next job raises it again. |
| A header expired only when the next one arrived | 6.5 MB per coordinator | A timer expires them, down to the 2,048 that 0.3.0 kept. It stops there because a paused signer's timer fires before it notices that its reports were lost. |

Variants ran as different signers of one cluster, in backfills of 16 s. The last column is the resident memory 4 s later, with the headers.

| variant | CPU time per record, µs | MB |
| --- | --- | --- |
| unchanged | 119 to 121 | 35 to 40 |
| a fixed trim threshold of 128 KiB | 126 to 130 | 27 to 28 |
| that, with 8 arenas and an mmap threshold of 1 MiB | 123 to 126 | 27 to 29 |
| 4 arenas | 122 to 125 | 28 to 30 |
| 1 arena | 126 to 131 | 25 to 26 |
| unchanged, in two later runs | 94 to 98, and 118 to 124 | 42 to 51, and 33 to 38 |
| a threshold that follows the workers (chosen), in the same runs | 93 to 100, and 119 to 126 | 30 to 36, and 26 to 29 |

With both changes, two signers were at 29 and 30 MB two minutes after a backfill, beside an unchanged one at 65. The peak is the same.

A full pool scanned its 4,096 nonces for each one that it evicted, on the reading thread, so a coordinator that kept requesting commitments could delay other rounds. An index by offer number now finds the same nonce in logarithmic time, for one more map entry per offer. Neither the delay nor the index's cost was measured.
