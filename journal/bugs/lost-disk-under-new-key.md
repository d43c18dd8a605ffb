# A lost gateway's disk rejoined under a new key

**Found by** an independent model's check of recovery.

**Symptom.** After `declare-lost --accept-data-loss`, the lost gateway was re-keyed and kept its `data_dir`. It became a voter, answered 404
for signed requests, and accepted a revoked token.

**Cause.** A fence named a key, and a disk did not record its key. The log copy also assumed that the source agrees with all applied entries.

**Fix.** `log/key` records the key under which the disk last passed the gate, and a fence against that key stops the replica before it answers
a probe. A disk of an earlier release that does not list its present key stops on any fence that it lacks. The gate's model already fenced
the disk and not the key, so no rule changed. The gate also compares its last applied entry with the source's log, and stays closed if they differ.

**Rejected.** The comparison alone. The lost disk may have the highest log, so that the others would refuse to start, and an emptied
replica may have used a ballot again, so that equal log ids hold different entries.

**Failed attempt.** The first version also stopped a running re-keyed gateway when its former name was declared lost, which is the remedy for a restart during a
re-key. A disk that takes part in the declaration now adopts its new key first.

**Cost.** One file, and one round trip at each start.

**Tests.** `lost_disk_is_refused_under_a_new_key`, `rekeyed_replica_declares_its_former_key_lost_and_keeps_its_disk` and
`disk_with_other_applied_entries_is_refused` in `crates/replication/tests/operations/foreign_peers.rs`.
