# Requests leave the LSM tree

Problem: with 20 million stored requests the p99 at 900 requests/s missed T11 (`long-history.md`), and near capacity the store took
a quarter of the leader's CPU time. Compaction was suspected, and never shown.

## The cause

A script read the CPU time and the written bytes of each gateway's `fjall:worker` threads from `/proc` every 20 ms. It then sorted
the requests of the client history by whether they overlapped a burst of those threads; a burst of 30 MB or more counts as a
compaction. Commit `9132cb6`, the full topology on 32 Zen 3 vCPUs, 120 s at 900 requests/s, one run each. Times are in ms.

| requests that overlap | empty store: share, p99 | 20 million: share, p99 |
| --- | --- | --- |
| a compaction | 2.8%, 31 | 4.1%, 169 |
| a memtable flush | 3.9%, 61 | 2.6%, 123 |
| neither | 93.3%, 13 | 93.3%, 16 |
| all | 16 | 30 |

So the tail is the engine's background work, in an empty store too. With the long history each compaction wrote 249 to 419 MB in 1 to
2.2 s, and the three replicas compacted in the same second. (They are copies of one store, so they share its randomly drawn memtable
size. Real replicas would be apart.) Reading filters and indexes for the idempotency look-up is not the cause: the median moved by 0.5 ms.

`cargo run --release -p frostproof-store --features bulk-load --example benchmark` separates two mechanisms:

1. On a disk, the bursts delay the log's `fdatasync`: its p99 was 10 ms against a median of 0.4 ms.
2. On tmpfs, `apply` still stalled for up to 98 ms. By the engine's source, it frees memtables, deletes tables and syncs its manifest under the
   lock that every read takes, and each `Submit` reads. These three were not timed apart.

## Options

The benchmark at 11,000 requests/s, with payloads of 200 bytes to 4 KiB, on Zen 3. CPU time is in µs per request and includes
the load generator in `apply`. The logical size of a request is 2.5 KB. First on tmpfs with 3 million stored requests, all eight at the
same time for 50 s, once:

| design | CPU: apply, writer, engine | bytes written | `apply` p99, max | p99 with queueing |
| --- | --- | --- | --- | --- |
| All values in the tree (before) | 31.5, 13.4, 39.7 | 11,958 | 16.1, 98 | 53.8 |
| The same with memtables and tables of 4 MiB | 31.7, 12.9, 63.6 | 14,676 | 12.7, 76 | 32.5 |
| fjall's key-value separation from 100 bytes | 31.7, 12.9, 24.1 | 6,373 | 8.3, 43 | 23.5 |
| A value log of our own, with locator pages | 32.4, 12.3, 6.0 | 3,060 | 7.2, 41 | 17.5 |
| **The same, with fewer allocations** | 20.9, 9.2, 6.1 | 3,081 | 1.6, 36 | 6.6 |
| and a memtable of 2 MiB in place of 4 | 20.9, 8.7, 11.6 | 3,404 | 1.6, 22 | 6.6 |
| and a memtable and tables of 16 MiB | 20.5, 10.0, 1.2 | 2,606 | 1.5, 34 | 6.5 |
| and four runs at level 0, tables of 8 MiB | 21.4, 8.8, 8.9 | 3,252 | 1.6, 35 | 6.3 |

Then three stores with 1 million requests each on one disk, for 30 s, once each:

| design | bytes written | log `fdatasync` p99 | `apply` p99, max | p99 with queueing |
| --- | --- | --- | --- | --- |
| All values in the tree | 12,040 | 10.1 | 15.4, 137 | 67.5 |
| fjall's key-value separation | 8,468 | 9.3 | 13.0, 92 | 40.2 |
| **Value log, fewer allocations** | 2,726 | 2.4 | 1.9, 16 | 7.9 |

`experiments/store-options/fjall-options.patch` has the two variants of the old design; it applies to `94594b6`.

- fjall's separation still writes each value to the journal and again in a burst at each flush, and keeps five tree entries per request.
- The value log writes each value once, and syncs at least every MiB. Sequences are dense, so one tree entry of 768 bytes locates 64
  values, and a request leaves two entries: its id and its group.
- The 16 MiB row had not reached a compaction when the run ended, which flatters it. 4 MiB stays, because its bursts are smaller.
- "Fewer allocations" is three changes that were measured together: inline keys, one block for a batch's values, and hash maps
  in the transaction and the write buffer, which the writer thread sorts. Before, `malloc`, `free` and `memcmp` led the profile.
- Added later and not measured apart: a `Finish` takes its sequence from the working set. That reverses a rule of `gateway-store.md`,
  whose reason does not apply: the lock is held for one look-up, never across a write.

| not built | why |
| --- | --- |
| A flat file of offsets in place of locator pages | It needs its own recovery and its own point-in-time views. Pages in the tree get both from the engine. |
| One keyspace for each table, so that compaction only moves files | It loses the prefix property (`gateway-store.md`), and still writes each value twice. |
| Pacing compaction by sleeping in a compaction filter; lower thread priority | Little is left to pace. A descheduled worker would also hold the readers' lock for longer. |
| `lsm-tree` without fjall, so without a journal | The journal is now about 150 bytes per request. |

## T11 afterwards

`long-history --duration-s 120 --set 'faults=[]' --set 'targets=[]'` alternated with `steady-local --duration-s 120 --set record=false`,
on 32 Zen 3 vCPUs. The history checker passed in each completed run. "Host wait" is how long the vCPUs waited for the host over the whole run, filling included.

| commit | store | p50 | p99 | p99.9 | worst second | gateway CPU per signature | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9132cb6` (before) | empty | 8.9 | 16.7 | 38.6 | 66 | 2.69 | 18 s |
| | 20 million | 9.5 | 30.1 | 140.5 | 203 | 2.96 | 41 s |
| `c25e6d5` with the sink | empty | 8.2 | 13.0 | 17.0 | 19 | 2.55 | 4 s |
| | 20 million, the 56 s before the faults | 8.9 | 14.3 | 20.1 | | | 20 s |
| `5b8b81f` | 20 million | no result: timeout after 450 s | | | | | 446 s |
| | empty | 8.5 | 13.5 | 16.8 | 17 | 2.49 | 23 s |
| | 20 million | 10.2 | 18.9 | 25.4 | 27 | 2.96 | 56 s |
| | empty | 8.0 | 12.2 | 15.4 | 16 | 2.39 | 2 s |
| | 20 million | 9.5 | 16.5 | 29.4 | 49 | 2.86 | 33 s |
| | empty | 7.9 | 12.1 | 15.6 | 18 | 2.38 | 2 s |

The stalls are gone, and T11's 10% is still **missed**: the p99 is 10%, 36% and 55% above that of the paired empty run.
Background work now overlaps 1.5% of the requests at most, and the others alone have a p99 of 16 and 18 ms.

The remaining gap was not isolated. The median and the gateways' CPU time rise with it, by 0.15 ms per request and replica. Look-ups in the larger
index explain little of that: the benchmark at 900 requests/s on tmpfs spent 77 µs per request in `apply` and its load generator with 20 million, and 63
and 77 µs in two runs on an almost empty store. Each run with a history also waited far longer for the host, and had just written 47 GB.
One later run on Zen 5 at 0c60e9a paused for 45 s after filling. It had a p50 of 6.0 ms and a p99 of 9.4 ms, against 5.5 and 5.7 ms, and 8.9 and 9.1 ms, in two
quiet runs with an empty store half an hour earlier. That meets T11, but the machine changed together with the pause.

A wrong guess on the way: in the first run the p99 rose at 60 s, which looked like the start of log purging. It was the catch-up, because
`--duration-s` moves the faults in proportion.

## Consequences

- A batch syncs its values before it enters the index, so the index alone decides what survives a crash. That sync replaces the
  journal's periodic one.
- A scan used to flush the write buffer, which would now put a sync on the apply path of each exclusion. Scans and views overlay the buffer instead.
- Retention frees whole segments. A segment goes once its live count is zero, that fact is durable, and every earlier reader has ended.
  The first test of this expected the removal one commit too early: the view that persists is a reader too.
- Values are not compressed. Before, the lower levels used LZ4, so a history of compressible payloads now takes more disk.
- A store of version 1 is rewritten at start-up, which took 107 s for 20 million requests. Reading both layouts side by side would have
  avoided that wait, at the price of a second read path for ever.
- `gateway_with_a_corrupted_table_stops` waited for a table of 16 MiB, which no longer arises. It now corrupts the value segments, and
  `corrupted_index_table_fails_its_read` covers tables.

## Catching up

The download went to a temporary file, and was then read again and installed. Now a sink builds the new generation as the chunks
arrive, so the data is written once and needs no temporary copy. An error in the sink only ends the transfer; openraft sees a complete generation or nothing.

With 20 million requests under load, an empty gateway was ready after 88.6 s in place of 197 s, in one run. The value log and the
sink were not measured apart. Sender and receiver each use about 75% of a core, a fifth of it in SHA-256. The p99 of each 10 s was 18 to 34 ms
meanwhile, against 13 to 15 ms before and 11 to 14 ms after, with one interval of 21 ms. The worst second, at the end of the transfer, had 108 ms. A rate limit
would trade that tail for a longer time without redundancy, and was not built.

In that run a restart took 2.2 s in place of 1.05 s, and the median page of 1,000 requests 27 ms in place of 22 ms, since each value is a read of its own.

## The remaining tail is not explained

On ac1d608 and Zen 5, `long-history` without faults had a p99 of 19.6 and 12.0 ms in two runs of 60 s, where an empty store had 7.3 to 8.8 ms.
We guessed that the shared disk was still busy after the prefill, and sampled the machine once a second during the second run.

| seconds, by their p99 | mean p99 | disk reads/s | MB written/s | time per write | time per flush | steal |
| --- | --- | --- | --- | --- | --- | --- |
| best 15 | 9.7 ms | 34 | 62 | 0.16 ms | 0.11 ms | 1.3% |
| middle | 11.3 ms | 58 | 64 | 0.17 ms | 0.11 ms | 1.8% |
| worst 10 | 17.4 ms | 38 | 69 | 0.19 ms | 0.12 ms | 2.3% |

No column correlates with the p99 by more than 0.23, so the guess is not supported, although means over a second can hide a stall of 10 ms. The next
measurement should time the store's look-ups and its apply step inside the gateway, alternating with an empty store.
