# A first gateway that had led alone after a rollback was merged into its cluster

**Found by** an independent model's check of storage and recovery.

**Symptom.** The gateway exited at a [notice](editions-rolled-back-with-the-disk.md), was restarted, and fetched the edition. If its log was the longest, the two intact
gateways copied it, and lost acknowledged requests. If its term was the highest, it led alone again while they refused to start. The notices had introduced the first case.

**Cause.** Only the sole voter compared payloads, and only at a log id that both logs held. Its peers compared log ids, which it had reused. The exit left nothing on its disk.

**Fix.** `next_node_id` never decreases among committed entries, a sole voter commits every entry, and each probe carries the membership, even of a purged log. So a sole voter
whose log is the highest, and lacks a node id that another log has assigned, is a fork. Every sweep checks that. A running sole voter checks it before it adds a key, and takes no Raft
request from a key that it has not added. A fork that stops writes the file `fork`. The [table](../docs/internals/replication.md#the-boot-gate) lists the checks.

A second check by an independent model found two mistakes in that fix:

- A cluster that had shrunk to one gateway listed a former leader again, whose disk held an uncommitted addition. The only voter exited, and was named as the fork.
  Such an addition needs a second voter, which the sole voter has since removed. So a membership with a removed voter, and no voter under an unknown node id, does not count.
- The comparison of payloads stopped at the first equal command, but both histories can commit the same `SetClockConfirmation` at one log id. The fork then
  rejoined with a different state. It now covers all entries that both logs retain.

| rejected | cause |
| --- | --- |
| Only the file | A crash or a full disk loses it, and a fork that has the later edition ignores notices. |
| Comparing serials | A fork that loads the edition records its serial. |
| The peers ignore the fork's log and go on | An uncommitted addition on a removed gateway looks the same, and its disk would then decide. |

**What remains.** A fork without the file, whose peers have a higher log and have purged the entries to compare, recovers from a snapshot as a stale disk does. It then lacks what it acknowledged alone.
A fork that adds enough empty gateways to form a majority is no sole voter any more; that takes a majority of stale disks.

**Cost.** A sole voter that restarts beside a learner first reads their common log from it. The intact gateways wait for an operator if the fork has the highest log. A forged notice now stops a single gateway across restarts, until a restore.

**Tests.** The unit tests in `crates/replication/src/fork.rs`. The `fork_*` tests, and `first_replica_restarts_beside_a_learner_and_completes_the_growth`, in `crates/replication/tests/operations/membership.rs`.

By reading, a fork that itself removed a learner which its cluster promoted escapes the comparison of node ids until a later id becomes a voter. It has no test.
