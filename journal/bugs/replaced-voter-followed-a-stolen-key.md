# A replaced voter kept a stolen key in the lead

**Found by** an independent model's check of the core.

**Symptom.** One edition listed the leader's key as stolen, and replaced a second of three gateways. Those two kept committing, including an admin token, and nothing was signed.

**Cause.** Only a gateway that loads the edition refuses the key, and a replaced one does not receive it.

**Fix.** Each replica reports the members that its list revokes to the others. One whose list is older refuses them too, until it has that serial. Only its own list
makes it ignore a sender, so the stolen key cannot silence the honest one by reporting first.

A later check found that a restart lost the reports. Until the sender had dialed again, the replaced voter committed admin tokens with the stolen key. So a sweep now asks each peer
for its report, and stops at a revoked member.

| rejected | cause |
| --- | --- |
| Delivering the edition to the replaced key | That gateway could then not restart, although it may still be needed as a voter. |
| Storing the reports | A stale disk would lack them, and a false one would outlast a restart. |
| Refusing such an edition | It delays a revocation, and a gateway that skips an edition would refuse a valid sequence. |

**Cost.** A report is not signed, so a malicious gateway can make its peers refuse each other until it is listed as stolen. It could already stop the cluster. A gateway of 0.2.0 neither sends nor receives reports. A sweep takes one more round trip for each peer.

**Tests.** `replaced_voter_learns_of_a_revoked_leader_from_one_that_stays` and `restarted_voter_learns_of_a_revocation_in_its_sweep` in `crates/replication/tests/operations/membership.rs`.
