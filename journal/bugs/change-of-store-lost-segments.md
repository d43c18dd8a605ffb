# A change of `[archive]` lost sight of archived segments

**Found by** an independent check of 0.4.0, after which only the manual had been changed.

**Problem.** Segments that were archived between the operator's copy and the restarts existed only in the old store. Their requests got 503, and deleting that store lost them.

**Cause.** A gateway did not know where it had put a segment.

**Fix.** `archive-stores.json` lists each store that may hold an only copy. The gateway reads from those what the configured one lacks, copies it, and forgets them once nothing is missing. While one cannot be asked, no object counts as lost.
A gateway with archived segments refuses to start without `[archive]`. [The options](../decisions/object-ownership.md).

**Still so.** 0.4.0 wrote no such file, so a change in the same restart as the upgrade is not covered. The listing then reports the missing objects at once, and peers supply them.

**Cost.** The objects pass through the gateways. An operator whose old store is gone must delete the file before a repair.

**Tests.** `previous_store_is_needed_until_its_objects_are_copied`, `missing_object_is_noted_as_damage_without_a_read`, `history_follows_a_change_of_the_store_and_a_restore_needs_no_object_of_its_original`.

An independent check then found that a restore from a data directory ignored that directory's list of stores, and called their segments lost. It inherits the list now (`restore_from_a_directory_reads_the_store_that_its_source_used`).
