# A restore undid the editions after its backup

**Found by** a model's reading of the restore, and then shown on processes.

**Symptom.** A backup was taken, and then an edition listed a gateway's key as stolen and retired a group. A restore with the manifest of the backup's time
made that key a voter again, and the gateways accepted requests for the group.

**Cause.** The restore compared the manifest only with the serial in the restored log, which cannot know of later editions.

**Fix.** Before it moves its result into place, the restore accepts the links of signers and coordinators, which report their serials as on any link. It refuses if a coordinator
has a later one, or f + 1 members of a group that is not retired. It also reads the edition record of a source directory.

**A regression.** At first f + 1 members of a retired group sufficed too, and another model's check blocked a restore with them. The refusal now also names the signers,
and `--ignore-node-serials` overrides it.

**Rejected.** A check in the running gateways: the stolen key would vote until the first report, and a gateway that merely lags could stop.
Signed proofs from the nodes: those of 0.2.0, and those that are given files, hold no signature.

**What remains.** If no such node reaches the restoring gateway, nothing tells it of a later edition, and no rule can remove that. Take one run in which the backup's edition is the latest, and the restore is on a new machine,
whose key and address no node knows. Take another in which an edition followed, and the nodes are down. The restore reads the same files and receives no message in both. It must succeed in the first,
since its manifest may list any gateways and may create a separate cluster. Refusing both until a flag is passed would break that procedure of 0.2.0, and the operator would pass the flag in both runs.
A node that answers proves nothing either, since it may have missed the edition too.

The log records a serial up to 250 ms after the leader has loaded it.

**Cost.** A restore takes up to 4 s longer. No format changes.

**Tests.** `restore_refuses_a_manifest_that_*` and `known_issue_restore_accepts_*` in `crates/cli/tests/members.rs`.

**A failed attempt.** Requiring a majority of the reporting signers too let retired signers, which keep their last serial, outvote the current ones. An independent model's check of that rule found it.
`later_serial_needs_f_plus_one_members_but_no_majority` shows it.
