# The lost end of an audit log verified

**Found by** an independent check of the documented limits.

**Symptom.** With the newest segments deleted, or the last write turned back into spaces, `audit verify` printed that the chain was intact. A restarted signer continued from the earlier record.

**Cause.** Nothing outside the log said where it ended.

**Fix.** `data_dir/audit.head` does, and the signer records a loss in the chain. [end-of-the-audit-log.md](../decisions/end-of-the-audit-log.md) has the options, the cost and what remains.

**Tests.** `lost_end_is_reported_by_every_reader_also_after_later_writes`, `deleted_directory_is_not_taken_for_a_new_log`, `lost_record_of_a_share_is_reported_also_after_a_restart` and `verify_fails_after_a_lost_end_until_a_later_hash_accepts_it`.
