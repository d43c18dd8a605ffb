# A gateway without room for a snapshot's segments downloaded the state forever

**Problem.** An independent check started an empty gateway whose disk held the state but not all segments. It downloaded the state up to ten times a second, and `/readyz` never named the disk. The same loop had been fixed for the state itself.

**Cause.** Only the download of the state remembered a shortage. The copy of the segments, which was added later, had its own check. Dropping the state freed enough for the next attempt.

**Fix.** All steps of a download check the disk through one `DownloadSpace`, and `download_snapshot` records the shortage after the partial state is gone. A part that the store refuses for lack of space counts too, and no longer stops the replica.

A shorter retention period could not help such a gateway, since it kept the segments of its earlier attempts until a snapshot was installed. Now the start of a transfer removes those that the previous snapshot no longer had. Only then is `apply` known not to write segments, so this costs one more attempt.

**Tests.** `replica_without_room_for_a_part_of_its_snapshot_waits_for_disk_space` and `unfinished_transfer_keeps_no_segment_that_retention_has_deleted`.
