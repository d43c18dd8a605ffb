# Deleted requests stayed in the object store

**Found by** an independent check of 0.4.0.

**Problem.** Retention left payloads behind for good: after an outage that answered 404, on a server without DeleteObjects, in the staged file of a killed upload to a directory, and in a copy of the store.
One object that could not be read or deleted also stopped the work on all later ones.

**Cause.** An object was deleted once, together with its local index file, and nothing looked at the store again. Each loop ended at its first error, and each pass began with the same segment.

**Fix.** A gateway notes each segment that retention has deleted, and a periodic listing finds its object or staged file whenever that appears. A 404 for a deletion counts only if the bucket answers, and deletions use DeleteObject.
`run_in_parallel` returns all failures, a failed task goes to the back of its queue, and archiving continues where its last pass ended. [The options](../decisions/object-ownership.md).

**Still so.** An object is kept and logged if no gateway has had its segment, as for one that 0.4.0 has left behind.

**Cost.** About one listing call a minute for each gateway, and 8 bytes of disk for each segment that was ever deleted.

**Tests.** `objects_of_deleted_segments_are_deleted_whenever_a_copy_returns_them`, `staged_file_is_deleted_with_its_segment`, `each_object_fails_alone`, `segments_that_always_fail_leave_each_other_its_turn`, `file_that_cannot_be_removed_stops_no_archiving`,
`lagging_or_rolled_back_gateway_deletes_no_object_that_it_does_not_know`, `object_stays_if_its_deletion_was_lost_with_the_log`.
