# A gateway's start synced every segment

**Found by** an independent check.

**How it showed.** A start opened, fsynced and evicted both files of each segment, one at a time. The 1.5 billion requests of the operator's guide have 366,000 such files, and D3 promises a restart that does not grow with them.

**Cause.** The lock of the data directory syncs and evicts the whole tree. That predates the segments.

**Fix.** For `state/segments/` it calls `syncfs` once. Skipping the directory would lose the reason for the sync: files that an operator has just copied there must survive a power loss.
The eviction is for pages whose fsync failed, and a segment's file gets its name only after a successful one.

**Cost.** A start also waits for other programs' dirty pages on that file system.

**Test.** `lock_syncs_no_single_file_of_the_history`.
