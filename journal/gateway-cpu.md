# The gateways' CPU time, and the leader's task

Problem: T4 leaves the three gateways about 0.5 ms per signature, and they took 0.7 to 1.6 ms. On separate machines the leader's one task
saturated at 9,000 to 12,300 signatures/s (`many-machines.md`).

Figures are from 18 CPUs of Zen 5 that other jobs shared, so absolute times moved by 30% within minutes. Differences come from paired
runs (`batching.md`) of 7 s, two each, on disk. Four clusters of 10-of-15 at 1,400/s saturated those CPUs and gave no usable
difference. So the paired runs at 3,500/s use groups of 2-of-3, which changes only the number of header reports for a gateway.

## Where it went

Three gateways at 3,000/s, 10-of-15, 0.81 ms per signature. The rows overlap.

| part | share |
| --- | --- |
| HTTP/2, routing and handlers; of which the authorization's signature | 21%; 1.6% |
| `malloc` and `free` | 20% |
| the Raft thread | 14% |
| applying entries; the store's writer; flushes of memtables | 10%; 7%; 3% |
| parking and waking threads | 8% |
| the log's write and fdatasync | 6% |
| the leader's task; of which verification; header reports | 5.7%; 1.8%; 1.1% |
| copies (`memmove`) | 3.4% |

Copies of payloads were a suspect and are small. No function of ours is above 1%. The time is in fixed costs per commit, and in
threads that hand work and memory to each other.

## Each change by itself

| change | gateway CPU per signature, ms | cost | verdict |
| --- | --- | --- | --- |
| Encode into buffers of the exact size; `borsh::to_vec` takes 1 KiB for any value | 0.93, 0.97 to 0.91, 0.93 (1,400/s, 10-of-15, saturated) | | Kept. |
| Commits 8 ms apart in place of 2.8 ms, and forwarded batches 2.7 ms apart | 0.91, 0.98 to 0.75, 0.81 | p50 +5 to 7 ms at 3,500/s | Kept. |
| of which the forwarded batches | 0.74, 0.81 to 0.69, 0.75 | p50 +1.5 ms | |
| Each HTTP connection on one thread | 0.79, 0.81 to 0.68, 0.70 | twice the threads | Kept. |
| `worker_threads = 3` | 0.71, 0.78 to 0.68, 0.74 | | Not the default. |
| `worker_threads = 1` | 0.67, 0.68 to 0.57, 0.57 | one core for the whole API and the leader's task | Not the default. It led to the threads for connections. |
| mimalloc | 0.72, 0.73 to 0.69, 0.69 | | Rejected again (`cpu-per-signature.md`). |
| glibc without fast bins | 0.91, 0.93 to 0.92, 0.95 (1,400/s, 10-of-15, saturated) | | Rejected. |
| The same, with huge pages and a larger thread cache | 0.73, 0.74 to 0.75, 0.78 | | Rejected. |

`malloc_consolidate` and `unlink_chunk` looked like waste that is peculiar to glibc, so the allocator was the wrong guess a third time.

**The commit interval** starts at the same load as before, so 900 requests/s wait for nothing. A follower's own proposals are a sixth of
the commands and never reached that load. All replicas now use the rate of applied commands.

**Threads for connections.** A follower spent 285 µs per call and switched threads twice for each, a quarter of that in futex calls: the
streams of a connection contend for its lock, and for the allocator's. Polling the streams inside the connection's task was
considered. But tokio treats a task that wakes itself as yielding and wakes another worker, and streams and connection wake each other
constantly. A connection on one thread is limited to that thread, so streams beyond 128 go to the shared runtime. That number was not tuned.

## The leader's task

| work | change |
| --- | --- |
| Verifying a signature | A job that the state machine emits, as the coordinator's are. Up to eight at once run in the task itself, so light traffic pays no wake-up. A busy task finds more at once and spawns them. Each dispatch still pays for one verification. |
| Proposing a result | One task and one queue entry for all results of a pass, in place of one for each. |
| Header reports | Still in the task. Rounds are in a slab and rings hold indexes, so an eviction reads one counter in place of a hash table and a heap block. A task of their own would need its own copy of the failure budgets, the bans and the open cases. |

Verifying in each coordinator's link task was rejected: that task does not know whether an answer is expected, so a coordinator
could demand any number of verifications.

A follower kept 8 batches in flight. With round trips of several milliseconds it uses them all before the first returns, so the limit is now 64.

## Light load

At 900/s nearly every command is a commit of its own, and the gateways take 3.4 ms per signature: 39% in the Raft threads, 15% in the log's
write and fdatasync, and 22% in futex, epoll and eventfd calls (the shares overlap). They make 31 thread switches and 4 disk flushes per
signature. The leader's Raft thread is busy half of the time, so fewer commits might have shortened T2's tail. In
`experiments/one-commit-in-flight` the leader's next batch waits for a running one, or for 1 ms:

| batches in flight before the wait, three paired runs | gateway CPU, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| no wait | 2.03, 2.36, 2.90 | 11.4, 12.1, 7.3 | 35, 36, 17 |
| 2 | 2.02, 2.31, 2.83 | 12.2, 12.6, 7.6 | 33, 34, 16 |
| 1 | 1.85, 2.15, 2.48 | 13.3, 13.1, 8.4 | 30, 35, 17 |

It saves a tenth of the CPU time and costs 1 to 2 ms at the median, with no clear gain at p99 on this busy machine. Rejected. The wake-ups
of a lone commit are unchanged.
