# The gateway's threads

Problem: a gateway ran up to ten runtimes, and three gateways switched threads 31 times per signature at 900 requests/s. Streams beyond 128 of one HTTP/2
connection ran on the runtime of the leader's task, so under overload that task queued behind thousands of calls.

## The HTTP executor

Three gateways, two coordinators and 15 signers on one machine of 8 cores, over HTTP/2. Each cell has the three gateways' CPU time and voluntary context switches
per signature, from each thread's `schedstat` and `status` over 5 s, in three alternating runs. At 2,000/s the machine is saturated.

| where calls run | 900/s: µs | switches | 2,000/s: µs | switches |
| --- | --- | --- | --- | --- |
| a thread for each connection, with overflow (`experiments/connection-threads`) | 2,032, 1,901, 1,922 | 19.9, 21.3, 21.9 | 689, 649, 657 | 3.4, 3.0, 2.8 |
| one work-stealing runtime for the API | 2,050, 1,894, 1,940 | 23.2, 25.9, 23.7 | 715, 667, 625 | 3.5, 5.0, 3.0 |
| the runtime of the links and the leader's task | 1,999, 2,006, 1,964 | 17.9, 21.0, 19.4 | 654, 646, 643 | 2.8, 3.3, 2.8 |

We concluded that threads for connections gain nothing, and shipped the second row. That was wrong: at 300 calls/s for each gateway every call wakes a thread anyway, and a saturated
machine has no idle thread to wake. On five separate gateways at 9,000/s, HTTP was then the largest part of a follower.

So one gateway ran alone on that machine, with a patch that committed a made-up signature after 80 ms. CPU time and switches of the HTTP threads per call, two runs each:

| threads | 1,800/s: µs | switches | 6,000/s: µs | switches |
| --- | --- | --- | --- | --- |
| work stealing, 8 | 506, 547 | 4.0, 4.2 | 311, 293 | 2.4, 2.6 |
| work stealing, 4 | 533, 443 | 4.0, 4.1 | 279, 281 | 2.1, 2.2 |
| work stealing, 2 | 432, 351 | 2.6, 2.9 | 223, 229 | 1.4, 1.4 |
| one | 262, 280 | 1.1, 1.0 | 155, 155 | 0.25, 0.18 |
| **8, each connection on one; a later build** | 297, 296 | 0.7, 0.7 | 183, 177 | 0.31, 0.31 |

The affinity stays, and the executor with its overflow goes. One connection is thus limited to one core, about 6,000 calls/s. Bodies over 64 KiB and all reads of the store go to blocking threads, and jobs of large
calls to at most half as many as there are HTTP threads. A small new request stays on its thread until it is proposed, and returns to it twice.

## Roofline and counts

Five gateways of 8 cores at 9,000/s offered, with the work-stealing runtime, over 5 s of one run. The leader's host stole a sixth of its time, and that run gave no latencies. µs and switches per signature:

| threads | floor, estimated | four followers | leader |
| --- | --- | --- | --- |
| HTTP, for a fifth of the calls | 8 | 64 to 80; 0.5 | 75; 0.3 |
| Raft and its links | 5 | 26 to 31; 0.2 | 54; 0.05 |
| log writes and apply | 35 for this row and the next | 36 to 42; 0.1 | 57; 0.14 |
| the store's writer and compaction | | 13 to 19 | 31 |
| the leader's task and the links | see `leader-task.md` | 13 to 16 | 114; 0.3 |

A call's floor of 40 µs is a signature, a hash, base64 both ways and two system calls. At 180 µs the profile is flat: waking and switching 23%, `malloc` and `free` 20%, the signature 6%, copies 4%, JSON and base64 4%, and
then axum, tokio and h2 in pieces below 1.2%.

| lever | result |
| --- | --- |
| mimalloc, three alternating pairs at 6,000/s | The gateway takes 341, 296 and 338 µs in place of 382, 339 and 381. But all roles share one program, and an idle signer's resident memory grows by 9 MB. Rejected. |
| Split the `WorkingSet` lock | Not built: spinning on any contended lock is 0.3% of the HTTP threads. The apply step now wakes waiters and frees payloads outside it, which was not measured apart. |
| `envelope=false` | Built, and not measured. By the profile it saves about 4% of a call, and it halves the bytes. |

## Probes and rejections

With every request rejected at 18,000 calls/s over three gateways, a 429 costs 139 µs, in two runs each of this code and of 0.1.0. Sharing barriers lowered the switches from 0.94 to 0.76, and no CPU time: a rejection
is nearly all HTTP. `/readyz`, on a connection of its own, had a p99 of 3.5 ms meanwhile. On a shared HTTP/2 connection, `TCP_NOTSENT_LOWAT` keeps a large response from queueing in the kernel ahead of the probe; that was not timed.
