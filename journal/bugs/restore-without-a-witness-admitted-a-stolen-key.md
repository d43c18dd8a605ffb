# A restore that reached no witness made a stolen key a voter

**Found by** an independent check. [An earlier entry](restore-under-an-earlier-edition.md) had argued that no rule can prevent it.

**Symptom.** A backup predates the edition that lists a gateway's key as stolen, and the coordinators and signers are down during the restore. By reading: the restored gateway lets that key copy its state at once, and vote after 4 s, until a witness connects.

**Cause.** A new incarnation waits for no member, so that a separate cluster can open. The earlier argument holds for the restore command, which cannot tell the two cases apart. But the command need not decide: the danger starts with the first link.

**Fix.** A restore with several gateways, of which one has a key of its source, writes `log/unconfirmed-peers`. Until a coordinator or one group's threshold of members has reported, and no checkpoint objects, that gateway accepts no peer. `gateway skip-witnesses` overrides the wait.

| rejected | reason |
| --- | --- |
| Refuse the restore without a report | After a total outage, operators restore first and start the other nodes afterwards. They would always pass the override. |
| Wait in rule G7 alone | A closed gate still serves copies, and a peer that claims to be running ends that wait. |
| Start with one voter, and promote the others once witnessed | A learner reads and proposes everything too, and requests would be acknowledged on one disk. |

**The first fix was incomplete.** A second independent check admitted the stolen key in two more ways, on processes.

- The backup predated the growth from one gateway to three. The fix waited only if a *peer* had a key of the source, on the wrong guess that any other key is the operator's own choice. But the growth rewrites the `manifest` file. Now the restoring gateway's own key counts too.
- The edition had no active group, and `check_edition_reports` took "no group lacks members" for a report. Now it needs a coordinator then.

**So was the second (K60).** It exempted a manifest with only new keys, since no witness dials such a cluster until it has that manifest. But the command cannot tell it from one whose keys were all replaced after the backup. Now every restore with peers waits.
The exemption gained little: such a cluster signs nothing until a coordinator has its manifest, and that ends the wait.
Exempting only a manifest whose serial directly follows the backup's looked sound, since one publication cannot replace all voters. It fails for a second restore from the same backup and manifest, after a key of the first was stolen.

**What remains.** If each witness that reports has missed the later edition too, nothing that the gateway can reach knows of it. The first witness that does know stops the cluster.

**Cost.** A restored cluster with several gateways that no coordinator or signer reaches needs `skip-witnesses` once. One with a single gateway is unaffected.

**Tests.** `restored_gateway_admits_no_former_peer_until_a_witness_has_reported` and `restored_gateway_needs_a_coordinator_or_a_threshold_of_members`. For the second fix, `restore_awaits_a_witness_for_peers_that_were_added_after_the_backup` and `restored_gateway_without_a_group_needs_a_coordinator`, which failed without it, and for the third `restore_awaits_a_witness_if_all_keys_were_replaced_after_the_backup`.
