# One flipped bit voided a whole backup

**Problem.** An independent check flipped a bit in the last segment of a single-file backup. The restore failed even with `--accept-data-loss`. The same bug had been fixed for a directory of backups.

**Cause.** A restore needs the ids of each segment, and the single file had them only in the segment's data. Three more parts had no substitute: a frame's length, which locates all later frames, the state, and the end of a truncated file.

**Fix.** The file also has each index file, a second copy of the state, and a table of the frames ([the decision](../decisions/backup-verification.md)). From command version 5, a backup in a directory has the second copy too.

**Cost.** A single file grows by the index files, about 200 bytes for each request, and each backup by its compressed state. Files of 0.4.0 are read as before, and cannot be made more robust.

**Tests.** `crates/store/tests/segments/backup_files.rs`. Two tests expected a refusal after a flip in the state or the loss of the last byte, which now cost nothing. They now damage both copies of the state, and cut the file within the state and within a segment's data.
