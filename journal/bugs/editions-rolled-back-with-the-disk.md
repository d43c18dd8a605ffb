# The list of gateways rolled back with `data_dir`

**Found by** an independent model's check of recovery.

**Symptom.** In a cluster that had grown from one gateway, that gateway's old disk led alone beside the real leader, and lost what it
acknowledged. An emptied gateway whose first peers had been re-keyed waited for them forever.

**Cause.** The boot gate asks the gateways of the manifest, and delivered editions were stored only in `data_dir`.

**Fix.** An edition that changes the gateways also replaces the `manifest` file, before it takes effect. A single gateway that cannot
write that file, or keeps it inside `data_dir`, refuses an edition that adds peers until it is installed by hand. A gateway with peers
only logs the failure: with an old list it waits and never leads alone, and a revocation must not be blocked. A start repairs the file too.

**Second fix.** If the whole machine, with its `manifest`, returns to the time when it was the only gateway, nothing on it can tell. Its peers can, but it refused their keys.
They now send it a notice under a key derived from the incarnation, and a gateway without peers waits a second for one.
It then fetches the signed edition and recovers as any stale disk does. After a later notice it exits. Such a gateway has elected itself in terms that it also
used in the real history, so equal log ids can hold different commands; the gate now compares its last entry's payload, and refuses it.

| rejected | cause |
| --- | --- |
| A second file beside the key | It would override the manifest of a cluster that is created anew, and returns with the machine. |
| Stopping at any unknown key that dials | Anyone could stop a single gateway, and a removed gateway that still runs would. |
| The serials that signers and coordinators report | One malicious member could stop the gateway, they hold no signature of the edition to show, and signers redial only after seconds. |
| Serving only once t members have confirmed the serial | A new cluster has no members, and acknowledges requests while they are offline. |

**What remains.** The gateway leads alone, and loses what it acknowledges, from one second after its start until a notice arrives. None arrives if all its peers are down or cut off,
run 0.2.0, have since removed or re-keyed it, or were restored since. No rule can remove this. Take one run in which the cluster never grew, and one in which it grew and the peers are cut off:
the gateway has the same files and receives the same messages in both, and must serve in the first. Signers and coordinators do know the later edition, but let them be offline in the first run and cut off in the second:
a gateway must acknowledge requests while they are offline, so the runs are still equal. Their reports could only shorten some forks, and a later serial alone shows none: an operator may install an edition on them first. The model shows the loss in `sole_voter_that_omits_unadded_replicas_loses_an_entry`.
Likewise, all gateways of an earlier list of two or more form a cluster if all of them are rolled back with their manifests; they only fetch the edition at a notice.

**Cost.** A gateway writes its `manifest` file, and reads it once more at each start. A single gateway starts a second later. Each gateway dials a dead member once more per backoff.
Whoever has a backup or a former gateway's disk, and reaches the replication port, can stop a cluster of one gateway.

**Tests.** `added_gateways_survive_the_loss_of_the_data_directory` and `single_gateway_refuses_peers_that_a_rollback_would_remove` in `crates/gateway/src/driver/editions.rs`.
`replica_that_is_rolled_back_to_a_single_one_waits_for_the_later_list`, `forked_single_replica_stops_at_a_notice_and_does_not_rejoin` and
`known_issue_replica_that_is_rolled_back_to_a_single_one_leads_while_no_peer_reaches_it` in `crates/replication/tests/operations/membership.rs`.
