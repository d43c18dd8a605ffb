# The coordinator's CPU time

## Roofline and measurement

Per signature with one set and payloads of about 2 kB. Measured with `perf stat` and `perf record` on one coordinator with 4 threads, at
1,000 requests/s, beside 400 signers on an 8-core virtual machine with IFMA. One run each.

| | roofline | 61f9eda | now |
| --- | --- | --- | --- |
| system calls | 20: ten writes and ten reads | 30 | 23.5 |
| thread switches | 1 to 3: the dispatch, the near and the distant replies | 5.9 | 4.0 |
| bytes sent | 30 kB: ten packages | not counted | not counted |
| cryptography: round, header, aggregate | 0.08 ms | 0.10 | 0.09 |
| kernel, TLS and framing | 0.12 ms | 0.45 | 0.34 |
| state machine | 0.01 ms | 0.07 | 0.05 |
| runtime, allocator, copies | | 0.11 | 0.09 |
| **total** | **0.21 ms** | **0.75** | **0.63** |

The kernel is the gap. Half of its time is in waking another task and in the switch, and on one machine that includes waking each signer.

## Options

| change | switches per signature | CPU | verdict |
| --- | --- | --- | --- |
| Drain all events before any output, and compute inline up to half a millisecond. No timer holds packages. | 5.9 to 4.0 | -17%, with the rebuild | Chosen. The batch grows with the load by itself. |
| One thread for links and state machine | 4.0 to 1.2 | -12% at 1,000/s, -23% at 56/s | Rejected. At 0.55 ms a coordinator ends near 2,000/s, and on a busy machine its median went from 96 to 146 ms. |
| Two threads in place of four | 4.9 to 2.5 | -8% at 800/s | Rejected: the median went from 101 to 114 ms. |
| Sleep 1 ms before waiting, to collect replies | 4.9 to 3.3 | +6% at 800/s | Rejected. We had expected to save 0.1 ms. |

The rejected code is in `experiments/one-thread-coordinator`.

On separate machines at 9,000/s, with six coordinators, one used 28 s for 33,700 signatures against 20 s for 30,700 at 61f9eda. Both include
the start, which now also fills larger pools, and the runs were 20 minutes apart. So the gain at 1,000/s may be a loss there, perhaps because
dispatches now arrive in smaller batches. That was not profiled. Half of the old CPU time was not reached.

What remains is one write and one read per member, which only batched system calls such as io_uring would remove. That was not built.

## Near capacity

`steady` at 3,500/s with 400 groups, 300 signers and two coordinators, on 24 Intel CPUs with IFMA and glibc's allocator. One run each. Attempts per signature were at most 1.01, so covering sets cost nothing here.

| | CPU per signature, ms | p50, ms |
| --- | --- | --- |
| 0.1.0 | 0.55 | 121 |
| eight threads | 0.51 | 170 |
| three | 0.49 | 165 |
| two | 0.45 | 231 |

The profile is flat: curve arithmetic 23%, the kernel 18%, allocation and copies 14%, hashes 7% and the header's signature 4%. No function of the state machine has 1%.
Cryptography and the kernel alone take about half of the old time, so no change to the threads or the scheduler reaches that target.
