# A running gateway of the old cluster joined the restored one

**Found by** two independent models' checks, of recovery and of the core.

**Symptom.** A gateway was unreachable during a restore, and was declared lost. When it resumed, it joined and led the restored cluster
with the old log. It honoured revoked tokens, and what it acknowledged was on no other disk. The same happened without a declaration when a
new machine had taken over its key.

**Cause.** Only the boot gate compared incarnations, so nothing separated two replicas that had both passed it. A replica also stored a
fence of another incarnation, and its peers took the report of that fence as proof of an empty disk.

**Fix.** Both ends of each link compare incarnations before every request but a probe. A fence applies, and is lifted, only within its
incarnation. The dialer also names its own fences, so a lost machine stays refused after an empty one with its key has rejoined.

That alone left a stall. The old leader no longer learned of a successor, and coordinators followed its higher term until the restored cluster's had
passed it. So a former leader that knows no leader for 3 s now ends its term, and closes the links of signers and coordinators.

A former leader of 0.2.0 never does that, as a later model's check showed, so a restore also raises the term by 2^24.

The first check's script still failed in some runs: the resumed gateway answered `/readyz` from the status before its pause, and it never exited. A status that the
replica has not confirmed for 500 ms is now not ready. A replica exits once the incarnation that declared it lost has replaced its majority for 5 s.

**Rejected.** An exit on any fence of another incarnation: the old cluster could then stop a restored gateway with the same key. An incarnation in each frame: it closes the links of earlier releases.

**Cost.** All nodes reconnect once to a former leader that is cut off for 3 s. A new link is usable one round trip later. The protocol has one more announcement and one more request, which earlier releases
never receive. Two machines that share a key and both run 0.2.0 or earlier cannot be told apart.

**Tests.** `status_from_before_a_pause_is_not_ready`, `running_replica_*` in `crates/replication/tests/operations/foreign_peers.rs`, and
`restored_cluster_signs_beside_the_running_leader_of_the_old_one` in the end-to-end suite.
