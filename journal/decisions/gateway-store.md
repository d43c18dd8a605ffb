# The layout of the applied state

Problem: requests are kept forever, but memory and restart time must not grow, and the state must be a
prefix of the log after any crash, without an fsync for each batch.

[value-log.md](value-log.md) later moved the requests out of the keyspace, which changed the memtable size, the journal's
sync and the writer's use of the working set.

## One keyspace or one for each table

fjall flushes each keyspace by itself. With an unsynced journal, a power loss can then leave one table ahead of
the stored log position and another behind it, and replaying commands over that mixture assigns other sequence
numbers. One keyspace flushes at batch boundaries, so it is always a prefix. Chosen: one keyspace, with a table
byte in front of each key. The cost is that payloads take part in the same compactions as the index.

## Detecting a gap

Reading fjall's journal reader showed that a damaged journal is truncated at the damage and the next journal is
still replayed. The state then has a recent position and lacks writes before it, and nothing downstream would notice.

| option | verdict |
| --- | --- |
| A running hash in the position record | The last record is intact, so it shows nothing without a full scan. |
| A ring of position slots | Misses a gap that is longer than the ring. |
| The position is stored under its own log index, and each batch deletes the previous one | Chosen. A gap leaves two. It costs one tombstone per batch, and start-up scans a bounded range of them. |

A weak tombstone would vanish at the flush, but replaying a journal can insert a flushed value a second time,
and one weak tombstone would then leave a copy behind. Not used.

## The writer never reads the working set

The first sketch applied commands to the in-memory maps and the disk under one lock, so a write stall would
have blocked every HTTP worker. The writer now decides from the key-value state alone and emits events; the working set is a
cache that is updated from those events after the commit. The leader's state machine consumes the same events.

## No separate command to dismiss a case

A first version had one. A `Ban` now dismisses all of its coordinator's cases (`ban-dismissal.md`). At command version 1, a repeated `Ban` for the same coordinator stores nothing and dismisses the cases of its
proof's round, which is the same effect with the proof in the log.

## Stalls at each memtable flush

At 3,000 requests/s the p99 of single seconds jumped from about 40 ms to 150 to 250 ms every few seconds. The
first guess was the disk, but the jumps stayed with all data on tmpfs. A profile put them at the memtable flushes,
and fjall's source gave three causes:

1. It fsyncs its journal under the writers' lock before each flush. That was up to 32 MiB at once.
2. It frees the old memtable, about 120,000 nodes, under the lock that readers take: 40 to 70 ms.
3. Equal replicas fill their memtables at the same log entry, so all three stalled together, and on a shared disk
   wrote about 200 MB together. Log fsyncs then took 12 to 22 ms.

| option | verdict |
| --- | --- |
| A 4 MiB memtable | Not built. Each run spans all tables, so every four flushes would rewrite the whole first level: about 16 bytes for each byte stored. |
| A thread that fsyncs the journal file through its own descriptor | Not built. It depends on the engine's file names and removes only cause 1. |
| A keyspace of its own for request ids | Not built. It gives up the prefix property above. |
| Another engine | Not needed once the engine is off the commit path. |
| A write buffer with a background writer | Chosen. The log already holds every write, so nothing waits for the engine. Pending marks and checkpoints mostly cancel in the buffer, which leaves 5 engine entries per request in place of about 11. |

The first version cancelled any insertion that was followed by a deletion. That is wrong for a key that is deleted and
written again within one batch, as a request id can be under retention: the engine's older value would return.
Only the two tables whose keys are never reused cancel now.

The buffer alone still left one stall of 80 to 90 ms per flush at 900 requests/s. So the writer also syncs the journal every
200 ms, and each replica draws a memtable size between 12 and 20 MiB. These two were not measured apart.
Reads still wait for cause 2, on a memtable with a fifth of the entries.

The reference wave's p99 went from 180 ms to 126 ms with these changes, one run each; `journal/decisions/baseline.md` has the
alternating runs. With all data on tmpfs it was 113 ms.

Format version 2 moved headers, statements and outcomes out of the keyspace; see `value-log.md`.
