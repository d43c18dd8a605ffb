# A backup during the move into segments filled the disk

**Problem.** An independent check upgraded a gateway with 700 MB of requests of 0.3.0, and took a slow backup right after the raise. The store grew to 1,391 MB, against a promise of 200 MB more. On a smaller disk the gateway answered `disk_full` until a restart.

**Cause.** The backup's snapshot kept the old values while the move wrote their second copy. When the snapshot ended, no batch came that would have removed the files.

**Fix.** A gateway that streams a snapshot tells its peers, four times a second, and the leader proposes no move until 3 s after the last notice. The compaction of the tree after the move waits in the same way. An idle store now removes dead files.

**Cost.** The move takes longer by the time in which the state is copied. The notice is a new message, which a leader of 0.4.0 does not get. A follower that is cut off from the leader during a snapshot, and returns before its end, applies the moves of that time with both copies on its disk.

**Tests.** `move_into_segments_waits_for_the_end_of_a_snapshot`, `leader_knows_for_how_long_a_follower_streams_a_snapshot` and `store_that_applies_nothing_frees_sparse_segments_and_those_of_an_ended_view`.
