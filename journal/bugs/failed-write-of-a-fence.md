# A failed declaration stopped the cluster at a later restart

**Found by** an independent model's check of disk faults.

**How it showed.** The directory fsync of `log/gate` failed during `declare-lost`, which reported the error. The missing gateway returned and served.
A later restart of the first gateway evicted it, and left no gateway ready.

**Cause.** The file had the fence after its rename, and the memory did not. The gateway that ran the command only passed the error to the operator.
`log/key` and `log/removed-learners` could differ from their values in memory in the same way.

**Fix.** `GateRecord` itself stops the replica, whoever the caller is, on an error that may follow the rename of any of its files.
An earlier error changes no file and is handled as before, so a full disk stops no further replica.

**Failed attempt.** The first fix stopped it on each error in writing `gate`. `declare-lost` at a gateway with a full disk then ended that gateway, and the cluster's reads.

**Cost.** After such a stop the declaration may be in effect, so the operator starts the gateway and repeats `declare-lost`.
A gateway still exits if it cannot store the fences of a peer's declaration, also for a full disk, so free its space first.

**Test.** `replica_that_cannot_replace_its_fences_during_its_own_declaration_keeps_running`. No test covers the stop: failing the directory's fsync needs a FUSE file system.
