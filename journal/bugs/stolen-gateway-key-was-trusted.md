# A stolen gateway key was refused in only one direction

**Found by** independent models' checks of recovery and of suspected losses.

**Symptom.** Gateways that had loaded an edition with a stolen key copied that gateway's log at their start, and committed an admin token from it.
A leader also counted its acknowledgements, and a fence in its answer to a probe could stop an honest gateway.

**Cause.** Only the listener checked the revoked keys, and they were set only after the replica had started.

**Fix.** They are part of the replica's configuration. A revoked key is not dialed, and a response that is already on its way is dropped. To the
gate's rules it is a dead peer, which the model covers: a sweep waits until it is declared lost, since it may hold the only copy of a commit.

**Cost.** Beside a stolen key that is still a voter, one further fault of three gateways stops the cluster, and a restart then needs `declare-lost`.
A cluster of two needs a restore.

**Tests.** `revoked_key_completes_no_quorum` and `gate_copies_nothing_from_a_revoked_key` in `crates/replication/tests/operations/foreign_peers.rs`.
