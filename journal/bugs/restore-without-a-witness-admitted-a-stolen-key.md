# A restore that reached no witness made a stolen key a voter

**Found by** an independent check. [An earlier entry](restore-under-an-earlier-edition.md) had argued that no rule can prevent it.

**Symptom.** A backup predates the edition that lists a gateway's key as stolen, and the coordinators and signers are down during the restore. By reading: the restored gateway lets that key copy its state at once, and vote after 4 s, until a witness connects.

**Cause.** A new incarnation waits for no member, so that a separate cluster can open. The earlier argument holds for the restore command, which cannot tell the two cases apart. But the command need not decide: the danger starts with the first link, and only for keys of the source.

**Fix.** A restore that keeps another gateway of its source writes `log/unconfirmed-peers`. Until a coordinator or one group's threshold of members has reported, and no checkpoint objects, that gateway accepts no peer. `gateway skip-witnesses` overrides the wait.

| rejected | reason |
| --- | --- |
| Refuse the restore without a report | After a total outage, operators restore first and start the other nodes afterwards. They would always pass the override. |
| Wait in rule G7 alone | A closed gate still serves copies, and a peer that claims to be running ends that wait. |
| Start with one voter, and promote the others once witnessed | A learner reads and proposes everything too, and requests would be acknowledged on one disk. |

**What remains.** If each witness that reports has missed the later edition too, nothing that the gateway can reach knows of it. The first witness that does know stops the cluster.

**Cost.** A restored cluster with its old keys, and without any coordinator or signer, needs `skip-witnesses` once. One with a single gateway or new keys is unaffected.

**Tests.** `restored_gateway_admits_no_former_peer_until_a_witness_has_reported` and `restored_gateway_needs_a_coordinator_or_a_threshold_of_members`.
