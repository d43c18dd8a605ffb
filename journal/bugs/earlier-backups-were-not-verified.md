# `--verify-all` passed over the damage of an earlier backup

**Problem.** An independent check flipped a bit in a segment that only an earlier backup used, since retention had deleted its requests. Each later `gateway backup --verify-all` succeeded, and the restore of that backup failed.
The manual also admitted that a run without the option read only a sample, so a backup that was reported as verified could depend on a damaged segment.

**Cause.** A run verified only the segments of the gateway's current state. It read the earlier backups just to keep their files.

**Fix.** A run reads each segment of each backup in the directory once, and derives a damaged index file again. It names the backups that stay damaged or cannot be read, and exits with 1. The sample is now [an option](../decisions/backup-verification.md).
A single file's segments were never read after they had been appended; they are now.

**Cost.** A run reads the whole directory, on four threads.

**Tests.** `backup_names_each_earlier_one_that_a_restore_would_refuse`, `default_run_reads_each_segment_of_a_long_history` and `damaged_shared_index_file_is_derived_again`.
