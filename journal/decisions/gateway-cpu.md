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

**All changes together,** with those of `value-log.md` and the batches of `batching.md`, in paired runs:

| load | before | after |
| --- | --- | --- |
| 1,400/s, 10-of-15 | 1.71, 1.72 | 1.48, 1.51 |
| 3,500/s, 2-of-3 | 1.09, 1.07 | 0.69, 0.64 |
| 5,000/s, 2-of-3, CPUs nearly saturated | 0.73, 0.73 | 0.54, 0.52 |

At 3,500 and 5,000/s, "before" already has the exact buffers and the changes to the leader's task. At 3,500/s the median rose from 16-21 ms to 27-30 ms, and p99 was unchanged.

**Threads for connections.** A follower spent 285 µs per call and switched threads twice for each, a quarter of that in futex calls: the
streams of a connection contend for its lock, and for the allocator's. Polling the streams inside the connection's task was
considered. But tokio treats a task that wakes itself as yielding and wakes another worker, and streams and connection wake each other
constantly. A connection on one thread is limited to that thread, so streams beyond 128 go to the shared runtime. That number was not tuned.
The price showed later: a handler that does not yield now stalls its whole connection (`large-releases.md`).

## The leader's task

| work | change |
| --- | --- |
| Verifying a signature | A job that the state machine emits, as the coordinator's are. Up to eight at once run in the task itself, so light traffic pays no wake-up. A busy task finds more at once and spawns them. Each dispatch still pays for one verification. |
| Proposing a result | One task and one queue entry for all results of a pass, in place of one for each. |
| Header reports | Still in the task. Rounds are in a slab and rings hold indexes, so an eviction reads one counter in place of a hash table and a heap block. A task of their own would need its own copy of the failure budgets, the bans and the open cases. |

Verifying in each coordinator's link task was rejected: that task does not know whether an answer is expected, so a coordinator
could demand any number of verifications.

A follower kept 8 batches in flight. With round trips of several milliseconds it uses them all before the first returns, so the limit is now 64.

These four changes were not measured apart. With all of them, the task takes 0.38 CPUs at 9,000 signatures/s on separate machines, or 42 µs
each: header reports 10 µs, verifications that ran in the task 6 µs, outputs 6 µs. About 70% of the verifications ran in other tasks.

## On separate machines (T5)

The full topology without added delay, on 36 Zen 5 machines like those of `many-machines.md`: 8 CPUs for each gateway and coordinator and for the load,
and 28 signer machines. **The machines were selected.** On the first set the hosts stole 2.1 and 1.4 CPUs from two gateways, a round trip to the
leader took 20 to 30 ms, and the median was 111 ms at 3,000/s. Four machines were dropped for stolen time, and the gateways were moved to
the quietest. The builds had frame pointers and 16 codegen units. The load generator verified every signature; the history checker did not run.

At 9,000/s, TCP measured round trips of 5 ms between gateways and to the client, 7.5 ms to coordinators, and 13 ms from there to signers. A request makes about six,
so the network alone is most of a median of 45 ms. Writes to the log, applies and passes of the leader's task rarely took over 10 ms, and at most 45 ms in the logs that were read. What
remained was our own batching. Runs of 10 or 12 s at 9,000/s, each on a new cluster; the hosts' noise drifted, so compare within a series only:

| series | commits | dispatches | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 | every 8 ms | every 20 ms, 128 per coordinator | 94 | 143 |
| 1 | every 8 ms | every 8 ms, 128 per coordinator | 90 | 143 |
| 1 | every 8 ms | singly | 68 | 107 |
| 1 | every 3 ms | singly | 52 | 106 |
| 2 | every 8 ms | singly | 68 | 135 |
| 2 | 56 commands; 32 commands | singly | 61; 68 | 136; 139 |
| 2 | 56 commands | every 3.5 ms, 16 per coordinator | 63 | 122 |
| 3 | every 8 ms | a commit's requests, 64 per coordinator | 74, 66 | 116, 117 |
| 3 | **56 commands** | **the same** | 49, 52 | 103, 105 |
| 3 | 56 commands | a commit's requests, 8 per coordinator | 45, 42 | 97, 80 |

We expected an interval to cost half its length. Going from 8 to 3 ms saved about 20 ms, probably because 72 requests leave one coordinator as 1.6 MB of
packages at once. So above 7,000 commands/s the interval shrinks again and keeps 56 commands in a commit. Splitting a commit over the coordinators would give up the
CPU time that `batching.md` gains on one machine, and a capacity search found the same 10,145/s with it and without, so it was not adopted. Those two searches
were stopped before their measured load.

| offered | before: p50; p99 | after: p50; p99 |
| --- | --- | --- |
| 9,200/s, three runs of 20 s in a row on one cluster | 53, 57, 57; 110, 152, 197 | 56, 51, 49; 94, 85, **172** |
| 12,000/s, 8 s | 317; 2,375, and 10,996/s signed | 59; 110 |
| 15,000/s, 8 s | | 91; 180 |
| 18,000/s; 22,000/s | | 15,987/s; 15,172/s signed, with the load generator 88 and 293 ms late at p99 |

The old code also did far better on these machines than on the earlier ones, so the hosts explain much of the distance from 3,901 to 7,381/s. The run with 172 ms
had four seconds with a p99 of 200 to 255 ms. That is TCP's minimum retransmission timeout, but they were not traced. What limits the rate at 16,000/s was not profiled.

## Pacing only under CPU contention

On 38 machines the median at 3,000/s had risen by about 18 ms (`many-machines.md`). Restarting a cluster for each variant leaves the hosts' noise between the runs. So one build
switched variants every 3 s by the wall clock, on all nodes at once, and the first second of each slice was discarded. Medians in milliseconds, three slices each:

| variant | 3,000/s | 6,000/s | 9,000/s |
| --- | --- | --- | --- |
| as built | 40.5, 40.3, 38.3 | 44.4, 42.2, 43.8 | 57.7, 48.8, 55.4 |
| no interval on followers | 37.2, 38.8, 37.9 | | |
| dispatches in batches of 8 | 33.2, 36.8, 35.9 | | |
| interval at most 3 ms | 28.0, 30.2, 27.0 | | |
| at most 1.5 ms | | 30.6, 34.1, 30.9 | 47.6, 50.2, 50.9 |
| at most 1.5 ms, batches of 8 | | 30.1, 32.2, 32.4 | 46.8, 44.9, 47.9 |
| **no interval** | 22.3, 24.3, 23.8 | 28.7, 30.5, 29.6 | 47.4, 49.2, 53.4 |
| no interval, batches of 8 | | | 43.5, 51.7, 55.3 |

The interval is the whole cause, and on separate machines it helps at none of these rates. The rate cannot tell the two cases apart, so two other signals were measured:

| machine | CPU utilization | the Raft thread's time in the run queue, per running time |
| --- | --- | --- |
| a follower by itself, 8 CPUs, 3,000 to 9,000/s | 22 to 42% | 0.03 to 0.14 |
| the leader by itself | 43 to 54% | 0.14 to 0.38 |
| 625 signers and all roles on 8 CPUs | 61 to 87% | 0.8 to 14 |
| a whole cluster on 32 CPUs | 52 to 55%; 78 to 94% | 0.15 to 0.25; 1.1 to 12 |

`experiments/utilization-pacing` scales the interval from 45 to 60% utilization. Its margin is thin, and `/proc/stat` says nothing about a container's or an affinity mask's share.
The thread's own delay separates the cases better, so **the interval is now scaled from a ratio of 0.2 to 0.5,** sampled every 250 ms from `schedstat`.

Alternating binaries on one set of 38 machines, a new cluster and 8 s for each figure. This set was noisier, and its noise drifted:

| binary | 3,000/s: p50 | p99 | 9,000/s: p50 | p99 |
| --- | --- | --- | --- | --- |
| fe3fdb5 | 53.3, about 49, 44.2, 46.1 | 80, 84, 67, 69 | 94.6, lost, 69.4, 72.0 | 311, lost, 195, 131 |
| **with the new rule** | 40.3, 37.9, 21.9, 33.8 | 66, 64, 35, 60 | 73.1, 74.2, 50.8, 56.4 | 196, 216, 97, 117 |
| 696bbac | 41.0, 33.4, 28.8 | 73, 66, 54 | | |

The lost run began late, and its cluster was stopped on schedule. An earlier series was lost altogether: its script started a cluster before the last one had ended, and went on while
696bbac collapsed at 9,000/s.

On a saturated machine the rule should change nothing. With 15 signers and all roles on 8 CPUs, 78 to 89% busy, three alternating runs on each of four machines:

| load | gateway CPU per signature before, ms | after |
| --- | --- | --- |
| 1,500/s | 1.02, 1.00, 1.03 | 1.00, 1.01, 1.02 |
| 1,500/s | 1.06, 1.13, 1.13 | 1.10, 1.14, 1.13 |
| 1,750/s | 0.73, 0.73, 0.74 | 0.70, 0.71, 0.71 |
| 1,750/s | 0.83, 0.92, 0.93 | 0.93, 0.89, 0.90 |

Those rates give intervals of only 2 to 3 ms. The full topology on one machine was not compared. There the rule gives up the interval's saving while about half of the CPU time is idle.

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
