# The store could report a state as durable after a failed fsync

**Found by** an independent model's reading of fjall 3.1.14. It was not shown on a running gateway.

**Cause.** fjall's workers fsync the journal too, through the same descriptor, and Linux reports a lost write only once. `Database::persist` looks for
an earlier failure before it waits for the journal's lock. A call that waited behind the failing fsync therefore succeeded, and the log could be purged on its word.

| option | result |
| --- | --- |
| Look for a failure again after the fsync (0.3.0). | A worker releases the lock just before it records its failure. Suspended between the two, it was still missed. |
| `Keyspace::flush(true)` | That rotation schedules no compaction. A gateway that persists before its memtable fills reaches 30 tables in level 0, where fjall halts writes for good: `tables_of_frequent_persists_are_compacted` hangs with it. |
| **`rotate_memtable`, then `flush(false)` on the caller's thread** | The purge depends only on tables, each of which one thread writes and syncs. A worker that fails leaves the memtable sealed, so the caller writes it again or fails too. |

Recovery skips the journal's batches that a table already holds, so a journal that lost a write cannot hide newer values.

**Cost.** One small table for each persist. The log asks for one per `retained_log_bytes` (128 MiB), and retention for one per value segment (64 MiB), while memtables flush every 3 to 5 MiB anyway.
Commits to the index wait for that flush, and the write buffer absorbs it. The effect on the p99 was not measured by itself.

**A wrong guess.** That `persist` was called only before a purge. Each start called it twice, which now wrote a table each time. Neither call was needed.

**Tests.** `persisted_writes_survive_a_lost_journal_write` replaces the journal with an earlier copy. No test makes an fsync itself fail.
