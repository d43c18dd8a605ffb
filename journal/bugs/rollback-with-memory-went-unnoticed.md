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

**The first fix was incomplete (K34).** The digests left with the purged entries, after 128 MiB, which 16 large requests fill. Now compaction first writes them to `log/digests`, a ring of 2^24 cells of 8 bytes.

| rejected | reason |
| --- | --- |
| Purge nothing until a witness has confirmed the log | The witness that confirms may lack the lost checkpoint. Waiting for all lets one dead signer fill the disks. |
| Keep the digests in memory | A restart drops them, while the term's span already covers the lost index. |
| A new term id whenever the leader loses its witnesses' links | It notices that only after further commits, so a small loss stays within the old id. A ballot with two ids also reads as a fork to 0.4.0. |
| Hashes at sparse indexes | They miss each loss that lies between two of them, and small losses are the likely ones. |

**What remains.** A gateway cannot know where it was rolled back, so an exact answer for each index needs state that grows with the log. The ring ends after 16.7 million entries, and an older checkpoint counts as contained:
otherwise a signer that returns after a long outage would stop the cluster. To hide a loss, every witness of it must stay away for that long. While all are away nothing is signed, so only ticks, submissions and refusals add entries.
A gateway has no digests of the entries that a snapshot brought, nor of those that it purged while it could not write the file.

**Cost.** A CRC of up to 4 KiB of each command, 4 bytes of memory for each retained entry, up to 128 MiB of disk, and one more sync for each purge. A reported checkpoint of a purged entry costs one read of 8 bytes.

**Tests.** `digest_of_each_entry_outlasts_compaction_and_a_restart`, `checkpoint_stops_a_history_that_has_continued_its_term_with_other_entries`, `entry_digests_agree_on_all_replicas_and_after_a_restart_and_follow_the_commands` and `gateway_stops_at_a_checkpoint_of_other_entries_in_its_own_term`.
The last runs processes, but signs the lost run's checkpoint itself. No test restores a machine's memory.
