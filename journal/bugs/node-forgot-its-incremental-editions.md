# A node forgot its incremental editions (K19)

**Found by** an independent check, after it had been a known issue.

**Symptom.** One flipped bit in `edition.changes` stopped a node's start. Once the operator had deleted the file, a signer ran its last whole edition, without the later retirements and revocations.
A signer or coordinator that could not save an edition did the same at its next start.

**Cause.** That file was the only record of an incremental serial, and its absence meant that there was no such edition.

**Fix.** `minimum-serial` has the highest serial that the node has run. With it, a damaged copy counts as none. A node below that serial starts, writes no edition, and only fetches:

| role | until it has that serial |
| --- | --- |
| signer | It dials no coordinator, so it has no nonce and makes no share. It still observes cases, which depend only on immutable descriptors. |
| coordinator | It admits no signer, so it reports none as ready and gets no request. |
| gateway | It starts from its `manifest` file, as with an empty directory, since that file has the current list of gateways. The shared loader refuses a lower committed serial, so it is not ready. |
| `manifest approve`, `gateway restore` | They fail and name the serial. |

| option | verdict |
| --- | --- |
| Refuse to start | Safe, but one bit would still need an operator, although every gateway has the edition. |
| Put the serial in `loaded-edition.json` | That file grows with the groups, which incremental editions exist to avoid, and 0.3.0 reads it. |
| Replace the new file by a rename | It fails on the full disk on which a signer runs an edition from memory. The file is one sector, overwritten in place. |
| Every role writes the serial before the edition | The first plan. A gateway runs no unsaved edition, so a crash between the writes would only discard its intact copy. It writes the serial afterwards. |
| A gateway records its `manifest` file's serial too | Also planned. `declare-lost` loads that file, which may be uncommitted, and the gateway would then refuse the committed edition. |

**What remains.** A directory that is lost or rolled back as a whole, or that takes no write at all, has no record of the later serial. A copy that was damaged before this release first ran still stops the start, and so does the loss of a whole edition, whose JSON record refuses an earlier file.

The first of these is K74. Such a node cannot be told from one that was offline during the publication, which must also start and sign. No option closes it:

| option | verdict |
| --- | --- |
| A second copy of the serial beside the key | The systemd unit can write only the state directory, and a machine's snapshot takes both back. |
| Dial no coordinator until a gateway has named its edition | A stolen gateway is still listed in the earlier edition, and can answer first. Members that reach only coordinators would never sign. |
| Wait for a majority of the listed gateways | The earlier edition may list one gateway, or only replaced ones. A rollback leaves no trace, so every start would have to wait, also while a region is down. |

**Cost.** One more sync of 512 bytes for each edition.

**Tests.** `node_that_has_lost_its_copy_acts_under_no_earlier_edition_and_saves_the_copy_again`, which was the expected failure; `edition_that_cannot_be_saved_raises_the_minimum_serial_only_where_it_runs`;
`dials_no_coordinator_under_an_earlier_edition_than_it_has_run`; and `each_role_recovers_an_incremental_edition_whose_copy_is_damaged_or_deleted`.
