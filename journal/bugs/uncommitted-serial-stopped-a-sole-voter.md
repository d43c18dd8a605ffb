# A notice of an uncommitted serial stopped a healthy sole voter

**Found by** an independent model's check of the gateways' membership changes.

**Symptom.** A leader appended a serial and was cut off. The other two gateways completed a shrink to one voter. When the former leader restarted, that voter stopped as a fork, also after restarts.

**Cause.** A notice had only the serial of the sender's last membership, committed or not, and a sole voter took every later serial as proof of its own rollback.

**Fix.** The notice also has that membership's voters. A sole voter ignores the serial if it has assigned all their node ids, has removed one, and has known none only as a learner.
The comparison of probes already used that rule. Such a notice is kept apart, so that it cannot hide one that shows a rollback.

**Rejected.** Sending only a committed serial: a replica in the boot gate may not know that its last membership is committed, and would let a real fork run.

**Cost.** Notices do not stop a fork that has itself added and removed voters under all the node ids of its cluster's voters. Probes have the same limit.

**Test.** `only_a_notice_of_removed_voters_is_superseded` in `crates/replication/src/notice.rs`. The fork tests in `crates/replication/tests/operations/membership.rs` cover real rollbacks.
