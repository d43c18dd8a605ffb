# The status showed a removal before it was durable

**Found by** an independent check. A test of forks had failed on it before, and was changed to commit once more.

**Symptom.** `voters` showed one gateway of two, the operator erased the other as the manual says, and the remaining one crashed during that write. It then waited for the erased gateway, and only a restore helped.

**Cause.** `Status::voter_names` came from the last membership that Raft had appended in memory.

**Fix.** It comes from the last committed one. Decisions that need the appended membership read it from the log.

**Cost.** The status changes one commit later.

**Tests.** `status_lists_only_committed_voters` cuts the link just before a promotion. `fork_is_not_copied_from_a_replica_that_has_its_state_from_a_snapshot` again crashes as soon as the status has changed.
