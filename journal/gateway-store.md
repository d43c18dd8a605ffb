# The layout of the applied state

Problem: requests are kept forever, but memory and restart time must not grow, and the state must be a
prefix of the log after any crash, without an fsync for each batch.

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

A first version had one. A repeated `Ban` for the same coordinator stores nothing and dismisses the cases of its
proof's round, which is the same effect with the proof in the log.
