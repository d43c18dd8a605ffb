# `declare-lost` during a membership change

**Found by** independent models' checks of the operator's tools and of the core.

**Fixed.** The command demanded `--accept-data-loss` because a listed gateway that had never voted had an empty disk, and the flag also disables the check of the voters' disks.
Only voters count now. There is no cost. Test: `declaration_ignores_the_empty_disk_of_a_replica_that_does_not_vote`.

**Open.** During a re-key of one of three gateways, the other two are the only voters. If one dies then, the command refuses, since it never shrinks the quorum. Nothing is lost, and a
replacement with the same key and address ends the outage; the error now says so.

| fix | why it was not built |
| --- | --- |
| Keeping the old key until the new one votes | Both may have one address. Keeping it as a dead voter needs the same two gateways. |
| Letting the last voter rewrite the membership | It is a restore that keeps the incarnation, and would need rules of its own in the gate and the model. |

Test: `known_issue_death_during_a_rekey_needs_a_replacement_with_the_same_key`. Both are in `crates/replication/tests/operations/membership.rs`.
