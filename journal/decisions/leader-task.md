# The leader's task

Problem: one task dispatches every request, so it bounds the cluster's rate. On 61f9eda it took 42 µs per signature, without its links' I/O (`gateway-cpu.md`).

## Roofline

For a payload of 2 KiB, with the leader's thread now doing the coordinators' I/O too. The floors are estimates.

| per signature | floor | measured |
| --- | --- | --- |
| ten header reports: 1.8 KB decoded, about 40 cache lines of a log that exceeds the caches | 2 µs, with the misses overlapped | 6.3 to 8.0 µs |
| queue, dispatch, result and verdict: about 30 cache misses, and one copy of the payload | 3 µs | 8.3 to 11.2 µs |
| the signature check, which other threads take under load | 11 µs | 12.2 to 15.1 µs |
| TLS for 2.4 KB, and one write and one read per batch | 2 µs | not in this benchmark |

The measured column is from `cargo run --release -p frostproof-gateway --example leader_times`: 4,000 groups chosen uniformly, 2,500 signers, 20,000 requests a second of virtual time,
on a virtual machine with 8 EPYC cores.

## Each change by itself

Three alternating runs, in µs per signature. The host drifted, as the last column shows, which no change touched.

| change | header reports | queueing a request | dispatching it | the signature check |
| --- | --- | --- | --- | --- |
| the rebuilt dispatcher | 12.3, 10.9, 10.7 | 3.2, 2.8, 2.7 | 3.4, 2.9, 2.6 | 15.1, 14.7, 12.3 |
| look up a batch of reports in short loops, so that cache misses overlap | 8.7, 8.4, 6.6 | 3.7, 3.6, 2.7 | 4.7, 4.0, 2.7 | 17.1, 14.9, 12.2 |
| keep each group's manifest entry, in place of two searches by name | 6.3, 8.0, 7.4 | 1.7, 2.1, 1.9 | 2.2, 3.1, 2.7 | 12.2, 15.1, 15.0 |

So the state machine alone would sustain 50,000 to 70,000 signatures a second. Moving the header log to another thread would remove 40% of what remains. It was not built: a case would have
to wait for that thread before it may open (P6).

With 32,000 requests pending, a new leader's first dispatch takes 0.3 ms. Loading them takes 66 to 122 ms, which the standby has spent beforehand.

## In a real process

900 requests a second, 300 signers and four coordinators on the same 8 cores, which were nearly saturated. One run of 12 s, from the threads' `schedstat`:

| per signature | CPU time | times scheduled | the whole process |
| --- | --- | --- | --- |
| the leader's thread | 122 µs | 0.58 | 577 µs |
| its verification threads | 8 µs | 0.08 | |
| a follower's standby, with 200 heartbeats a second | 35 µs | 0.20 | 387 µs |

That is four times the benchmark's figure. At this rate the thread runs once per 1.7 signatures, so system calls and cold caches are the likely difference, and they should shrink as batches grow.
The thread was not measured near the cluster's capacity.
