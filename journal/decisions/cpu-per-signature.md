# CPU per signature

Problem: T4 allows about 4.2 ms. The cryptography alone takes 1.14 ms on an idle core (`arithmetic.md`), but the cluster used
7.2 ms at the highest rate with p99 <= 100 ms, and 5.1 ms when saturated. `batching.md` defines "paired".

## Where it goes

A profile at 3,500 requests/s, before the changes below: signers 3.9 ms, gateways 1.05 ms, coordinators 0.78 ms.

| part of a signer's 390 µs per round | share |
| --- | --- |
| vector arithmetic: decoding, group commitment, two verifications, self-check | 19% |
| nonce commitments, in constant-time library code | 11% |
| hashes, inversions, scalar arithmetic, envelope signature | 14% |
| kernel: wake-up, TCP, audit log | 20% |
| allocator and copies | 11% |
| runtime, TLS, decoding, audit records; no function above 1% | 25% |

A round takes 135 to 150 µs in a process that does nothing else, and 530 to 560 µs in one that wakes a few times a second. With
2,500 processes on 32 cores nearly every round starts with cold caches, branch predictors and TLBs. A round makes three system
calls, which is the minimum. A coordinator spends 44% of its time in the kernel, half of that in waking signers. The peers that T4
compares with run warm, in one loop, on an idle machine.

## What was tried

| change | effect | verdict |
| --- | --- | --- |
| Store write buffer, merged and spaced commits | gateways 1.27 to 0.94 ms at 2,600/s | Kept (`batching.md`, `gateway-store.md`). |
| `codegen-units = 1` | paired: signers -5%, others -1 to -2%; the executable shrinks from 33 to 25 MB | Kept. A build takes 3.5 minutes in place of 1.5 on 32 cores. |
| Fat link-time optimization as well | paired: signers a further -2.5% | Rejected: the build took almost 7 minutes. |
| Text aligned to 2 MiB pages | paired: signers -2 to -5%; resident size 18 to 28 MB | Rejected: needs large folios in the file system, and moves T12 further away. |
| A static executable at a fixed address | signers -8 to -12% | Rejected: a process that holds key shares keeps address randomization. It helps only when thousands share a machine. |
| mimalloc, with and without huge pages | paired: signers +2 to +4%, gateways -1 to -4%; with huge pages, gateways -10% and 33 MB per signer | Rejected. |
| jemalloc | paired: signers +1%, gateways 0 to -4% | Rejected. |
| Huge pages for glibc's heap | 0 to -8%, not reproducible | Rejected. |
| One worker thread per coordinator and gateway | paired: coordinators -26%, gateways -7% | Left as the setting `worker_threads`: one thread would limit a coordinator to about 2,200 requests/s. Two threads gain 10%. |
| Group affinity and slow rotation | paired: signers -3 to -4% | Rejected (`batching.md`). |

The allocator was the wrong guess twice. It is 7% of a signer's profile and 15% of a gateway's, but those samples are cache misses
on memory that any allocator would have to touch.

## The machine's share

- **Any code is slower on the loaded machine.** The profile's pure arithmetic takes 1.3 to 1.8 times its idle time. `crrl` took 12.1 ms with all
  32 CPUs running it, against 8.5 to 10.9 ms alone. `run capacity` now reports both; T4 is still judged by the idle figure.
- **The scheduler leaves 15% of the CPU time idle** with 500 runnable threads, spread over all CPUs. So about 27 CPUs are available, and
  6,000 signatures/s would need 4.2 ms or less each, after the load generator's 0.3 ms.
- **Priorities do not help.** Signers at nice 10 timed out (up to 1.29 attempts per signature, p99 of 1.2 s). `SCHED_BATCH` looked like a gain in
  one series, and made no difference in six alternating pairs.

With batches of 20 ms, a signer's 320 µs per round are: group commitment and hashes 23%, nonces 13.5%, two verifications 8%, share and
self-check 6%, envelope 4%, so 55% cryptography; kernel 16%; allocator 5.5%; audit records 5%.

## What is left

No item is worth more than about 0.1 ms, and the gap to T4 on a fast host is about 1 ms.

- Nonce commitments would take less than half the time in s2n-bignum's constant-time code, but neither `graviola` nor `aws-lc-rs` exports
  that function. Their X25519 call gives no sign bit, and their key generation clamps the scalar, which would bias the nonces.
- The audit log's fsync, once a second per signer, is 5 to 8% of a signer's time, and an estimated half of the shared disk's writes. A
  longer period would lose more of a record that cannot be recomputed, so it stays.
- tokio's timer wheel wakes a process two or three times per timer, an estimated 2% at capacity.
- Uncompressed commitments and a precomputed doubling chain would save an estimated 15 µs per round (`arithmetic.md`).
