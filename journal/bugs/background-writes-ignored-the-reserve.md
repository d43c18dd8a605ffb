# Background writes ignored the disk's reserve

**Problem.** An independent check ran `gateway repair` during an outage of the object store, and the gateway stored segments until its disk had no byte left.

**Cause.** Only the log and the snapshot's download knew the reserve.

**Fix.** `DiskReserve::check_write` decides for the whole store, and each write of a segment's file must name its class.

| writer | now |
| --- | --- |
| A segment from a repair, a peer or a snapshot; a rebuilt index file | Checked in `SegmentDirectory::write_file` |
| The compaction of the tree after the move | It measures the live entries first, and is repeated once they fit |
| A merge of the term index | It could take half of the free space, which may reach into the reserve. Now it takes half of what is above it |
| A backup on the gateway's own file system | It fails at 1.25 times `min_free_disk_bytes`, and removes its temporary files |
| The repair of a value in the value log | Sound: it writes in place |

**Cost.** One `statvfs` for each such write. A missing data file is not repaired while the disk is at its reserve.

**Tests.** `full_store_applies_commands_and_imports_no_file`, `backup_does_not_take_the_free_space_of_its_gateway`, `full_disk_gets_no_moved_value_and_no_second_index` and `full_disk_gets_no_merge_and_loses_the_runs_of_deleted_requests`.
