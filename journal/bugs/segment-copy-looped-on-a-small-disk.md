# A gateway without room for a snapshot's segments downloaded the state forever

**Problem.** An independent check started an empty gateway whose disk held the state but not all segments. It downloaded the state up to ten times a second, and `/readyz` never named the disk. The same loop had been fixed for the state itself.

**Cause.** Only the download of the state remembered a shortage. The copy of the segments, which was added later, had its own check. Dropping the state freed enough for the next attempt.

**Fix.** All steps of a download check the disk through one `DownloadSpace`, and `download_snapshot` records the shortage after the partial state is gone. A part that the store refuses for lack of space counts too, and no longer stops the replica.

**Test.** `replica_without_room_for_a_part_of_its_snapshot_waits_for_disk_space`.
