# The original's retention deleted a restored cluster's objects

**Found by** an independent check of 0.4.0. The manual had only told the operator to use another `url`.

**Problem.** A backup was restored beside its original with the same `[archive]`. The original got a retention period, and the restored cluster's archived requests got 503.

**Cause.** An object's prefix was the incarnation that had closed its segment, so both clusters used one object.

**Fix.** The prefix is the incarnation id of the cluster that runs. A restore draws it first, and uploads or copies every archived segment there. If it fails, it deletes those objects. A cluster that 0.4.0 has restored reads the old prefix, and copies its objects in the background.
[The options](../decisions/object-ownership.md).

**Cost.** The history is stored twice until the operator deletes the old prefix. A restore from a data directory reads, writes and reads back each archived object, where it only checked that each exists.

**Tests.** `restored_cluster_survives_the_retention_of_its_original`, `objects_below_another_prefix_are_read_and_copied`, `history_follows_a_change_of_the_store_and_a_restore_needs_no_object_of_its_original`.
`restored_cluster_equals_the_original_and_deletes_only_its_own_objects` expected the shared objects. It now expects own copies, and that retention leaves exactly the original's.
