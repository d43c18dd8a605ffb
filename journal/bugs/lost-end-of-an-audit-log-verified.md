# The lost end of an audit log verified

**Found by** an independent check of the documented limits.

**Symptom.** With the newest segments deleted, or the last write turned back into spaces, `audit verify` printed that the chain was intact. A restarted signer continued from the earlier record.

**Cause.** Nothing outside the log said where it ended.

**Fix.** `data_dir/audit.head` does, and the signer records a loss in the chain. [end-of-the-audit-log.md](../decisions/end-of-the-audit-log.md) has the options, the cost and what remains.

**A second case.** Another independent check emptied all of `audit/`. The signer recorded that loss, but the readers compared `surviving_hash` only with a preceding segment, so `audit verify` exited with 0, as after a removal of old segments.
A first segment whose `surviving_hash` is zero now counts as a loss. With any other value the segments before it were moved away, which still verifies.
If the lost segments are put back and later all moved away, the files equal those of the loss, so `audit verify` needs `--expect-hash` again.

**Tests.** `removal_of_the_oldest_segments_is_no_loss`, `lost_end_is_reported_by_every_reader_also_after_later_writes`, `deleted_directory_is_not_taken_for_a_new_log`, `lost_record_of_a_share_is_reported_also_after_a_restart` and `verify_fails_after_a_lost_end_until_a_later_hash_accepts_it`.
