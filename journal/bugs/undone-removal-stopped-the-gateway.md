# Undoing a removal stopped the gateway

**Found by** an independent model's check of recovery.

**Symptom.** An edition removed a running gateway, and the next one listed it again. It exited with status 1, and the cluster stayed at two voters.

**Cause.** A key that is added again gets a new node id, and a running Raft instance cannot change its own.

**Fix.** The gateway executes itself again, as a signer does after a memory snapshot, and passes the boot gate under the new id.

**Rejected.** Replacing the Raft instance within the process: every task holds it, and that path would run only in this case. Reusing the id, which a delayed vote of the removed voter still names.

**Cost.** Its connections close once. It was not ready at that time.

**Test.** `running_gateway_votes_again_after_its_removal_is_undone` in the lab's `end_to_end` tests.
