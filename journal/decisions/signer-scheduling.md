# Threads and wake-ups in the signer

Problem: 2,500 signers share a machine and each signature wakes ten, so the fixed cost of a round counts ten
times. A signer in a hot group also receives bursts of thousands, from coordinators that may be malicious.

All figures are from `measure_cost_per_round` in `crates/signer/tests/process`, on a 32-core machine with a load
average of 40 to 130. CPU times are usable; elapsed times are not.

## One thread, with slices

Arrivals are queued per coordinator and served round-robin in slices of 8 rounds. A slice's replies share one
write, and a ping is answered on arrival. Serving each frame on arrival would be simpler, but one coordinator's
backlog of 1,024 rounds would then delay the others by 140 ms.

The loop runs as a spawned task, because tokio wakes the future of `block_on` through the I/O driver. Header
reports and audit records share one timer, armed only when there is something to flush. Under `strace`, 2,024
single rounds made 2,330 `epoll_wait`, 2,038 `recvfrom`, 2,049 `sendto` and 554 `getrandom` calls. The floor is one
of each of the first three per round. No variant without these choices was built, so their separate gains are unknown.

| traffic | CPU per round, three runs |
| --- | --- |
| bursts of 1,024 | 151, 136, 133 µs |
| 1 ms apart | 310, 235, 217 µs |
| 250 ms apart | 529, 565, 538 µs |

The guess was that system calls would be the main overhead of an idle signer. The last two rows make nearly the same
calls and differ by a factor of two. The audit thread explains 50 to 100 µs of that, and the flush timer some more. The
rest is probably cold caches; no counter confirmed it.

## `worker_threads`

| option | verdict |
| --- | --- |
| A state machine per coordinator link | No gain when one coordinator carries the hot group, and bans, limits and the audit buffer need locks. Not built. |
| Jobs sent to a pool, with completions as inputs | Every job can outlive its link or its manifest. Not built. |
| Fork and join inside a slice | Chosen. Verification and signing are pure functions, and the state machine stays synchronous and deterministic. |

With 8 threads in bursts, the main thread's CPU per round fell from 129–145 µs to 49–57 µs, and the total rose from
133–151 µs to 183–222 µs. That bounds the speed-up at about 2.6; nonce generation, decoding and TLS stay serial. On the
overloaded machine the elapsed time did not improve (159–172 µs against 147–172 µs), so the gain on a dedicated machine
is unmeasured. It is off by default.

## Memory

The recent headers and statements were first kept as values of hash maps, which are mostly empty buckets under churn,
and an audit batch was encoded into one buffer. Values moved to the eviction queue, and a batch is written 64 records at
a time. Together, not measured apart: anonymous memory fell from 3,076 to 2,464 KiB after 2,000 rounds, and from 7,920 to
6,152 KiB after bursts. A signer of `frostproof dev` has 1,264 KiB of anonymous memory and a proportional set size of
1,899 KiB, but a resident size of 13,976 KiB, since that counts the shared executable in full.

## Timings on a busy machine

One signer in 24 groups of 10-of-15, over TLS on loopback, with the audit log on. Ranges are over three runs on a
32-core AMD EPYC virtual machine with AVX-512 IFMA that other jobs were overloading.

```
cargo test --release -p frostproof-signer --test process -- --ignored --nocapture measure_cost
```

| traffic | CPU per round | anonymous memory |
| --- | --- | --- |
| 4 rounds/s | 529 to 565 µs | 1.0 MiB |
| one round at a time, 1 ms apart | 217 to 310 µs | 2.3 MiB |
| bursts of 1,024 | 133 to 151 µs | 6.0 MiB |

The resident size adds the mapped pages of the executable, about 12 MiB, which all nodes on a machine share.
