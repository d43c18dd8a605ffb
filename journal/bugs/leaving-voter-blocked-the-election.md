# A leaving voter blocked the election

**Found by** an independent model's check of suspected losses. The manual admitted it as a limit.

**Symptom.** One of four gateways was being removed, the joint membership had reached only that one, and the leader died. The other three elected nobody.

**Cause.** The leaving voter had the longest log, so it refused its vote, and it may not campaign.

**Fix.** Without a leader, it sends the entries of the last leader to each peer that lacks them, under that leader's vote. To the peer that is a delayed
append, which the gate's model checks, and its acknowledgement reaches no leader. No rule of the gate changed. The first version [also relayed to that leader](relay-to-a-restarted-leader.md).

**Rejected.** Letting it campaign, for which the model shows a lost commit.

**What remains.** A peer that has already voted for a higher ballot refuses the entries. The remedy is then a restart and `declare-lost`, as before. There is no cost.

**Test.** `leader_is_elected_when_only_a_leaving_voter_has_the_joint_membership` in `crates/replication/tests/simulation/partitions.rs`.
