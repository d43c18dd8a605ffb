# A rollback of the gateways with their memory went unnoticed

**Found by** an independent check, which read that the manual called it a limit, and doubted that.

**Symptom.** By reading: machines that resume from snapshots with their memory continue the leader's term under the same id. Once they have committed as many entries as were lost, every checkpoint looks contained, and acknowledged requests are gone without a trace.

**Cause.** A checkpoint named only a term id and an index.

**Fix.** From command version 5 it also has a digest of the last 8 entries. Each gateway computes that from its own log, for the boot gate too, and treats a mismatch like a missing entry.

| question | rejected | chosen |
| --- | --- | --- |
| What to compare | A hash chain needs its value at any index that a witness may report, as replicated state. A new term id for each checkpoint overflows the 4,096 stored ones in minutes. The leader's memory of what it has sent ends with its term, and indexes coincide at a low rate. A VM generation counter exists only on some machines. | The entries themselves, which the log retains. A checksum of each stays in its index. |
| Where it travels | A new field needs a new link version and file format, and witnesses of 0.4.0 would store none. In the term id, it would make them report to all gateways after each checkpoint. In the incarnation or the serial, it would make a restore by 0.4.0 fail. | 23 bits above the index. A gateway of 0.4.0 that meets such a checkpoint predates the raise, so it rightly finds it missing. |

A rollback is no attack, so a CRC suffices: each witness's checkpoint matches by chance once in 8 million. Witnesses of 0.4.0 stored and reported such checkpoints in a run with that release's programs.

**What remains.** If the resumed gateways purge those entries, after 128 MiB, before any witness with such a checkpoint connects, nothing is left to compare.

**Cost.** A CRC of up to 4 KiB of each command, and 4 bytes of memory for each retained entry.

**Tests.** `checkpoint_stops_a_history_that_has_continued_its_term_with_other_entries`, `entry_digests_agree_on_all_replicas_and_after_a_restart_and_follow_the_commands` and `gateway_stops_at_a_checkpoint_of_other_entries_in_its_own_term`.
The last runs processes, but signs the lost run's checkpoint itself. No test restores a machine's memory.
