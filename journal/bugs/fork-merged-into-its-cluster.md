# A first gateway that had led alone after a rollback was merged into its cluster

**Found by** an independent model's check of storage and recovery.

**Symptom.** The gateway exited at a [notice](editions-rolled-back-with-the-disk.md), was restarted, and fetched the edition. If its log was the longest, the two intact
gateways copied it, and lost acknowledged requests. If its term was the highest, it led alone again while they refused to start. The notices had introduced the first case.

**Cause.** Only the sole voter compared payloads, and only at a log id that both logs held. Its peers compared log ids, which it had reused. The exit left nothing on its disk.

**Fix.** `next_node_id` never decreases among committed entries, a sole voter commits every entry, and each probe carries the membership, even of a purged log. So a sole voter
whose log is the highest, and lacks a node id that another log has assigned, is a fork. Every sweep checks that. A running sole voter checks it before it adds a key, and takes no Raft
request from a key that it has not added. A fork that stops writes the file `fork`. The [table](../../docs/internals/replication.md#the-boot-gate) lists the checks.

A second check by an independent model found two mistakes in that fix:

- A cluster that had shrunk to one gateway listed a former leader again, whose disk held an uncommitted addition. The only voter exited, and was named as the fork.
  Such an addition needs a second voter, which the sole voter has since removed. So a membership with a removed voter, and no voter under an unknown node id, does not count.
- The comparison of payloads stopped at the first equal command, but both histories can commit the same `SetClockConfirmation` at one log id. The fork then
  rejoined with a different state. It now covers all entries that both logs retain.

A reading of that change found a third, which two tests then reproduced. A fork that had learners under the node ids of its cluster's voters passed the comparison, whether or not it had
removed them again. It then overwrote the intact replicas' logs. On real processes it kept leading while they refused to start. No voter becomes a learner again, and the promotions in a membership's first voter set are committed. So a sole voter
is also a fork if such a set holds an id that it has given only to a learner. A membership does not tell a removed learner from a removed voter, so a sole voter stores the former's id in the file `removed-learners`.

An independent model's check of the operator's procedures found the same loss. The file was then written after the commit, so a crash or a write error lost the id. It now precedes the entry.
Those checks apply only while the fork has one voter, and need the file. So every replica in the gate also compares the payload of its last committed membership entry with the source's.
That covers a removal by release 0.2.0, and a fork that has promoted other gateways. If the source has purged the entry, a node id under another key still shows the fork.

**The membership history.** Two losses were left. A fork that had promoted other gateways, removed them and purged those entries was copied. A fork with several voters
exchanged entries with peers that had passed their gate: in a test, the cluster's entries were appended to the fork's logs. Each check had inferred a fork from two *last* memberships.
Now each replica records a hash of every committed membership entry with the indexes at which it was in effect, in the file `memberships`. A fork's first change of voters, or the lack of its cluster's, is a
different hash at one index. The gate, a snapshot's receiver and each link's listener compare those. Only committed entries count, so one history never conflicts with itself, and the gate's model needs no new action: the check only prevents steps after a loss.
A first version used only applied entries, and missed a replica that had crashed before its state was fsynced. The committed entries of its log now count too.

**Forks with two voters.** An independent model's check on real processes rolled back the first two gateways of five. Their leader added the other three and overwrote their logs: a link carries the history
as of its sender's last committed membership, and an addition is replicated before it commits. With a short log, the two followed the cluster on top of their own applied state, since only a sole voter compared payloads.
Both cases need a peer that the fork's membership lacks. So a leader now fetches such a peer's history before it adds it, and a replica follows or copies one only if that log holds its applied entries with the same payloads.
Neither refuses a valid leader of the same history. The fork's leader stops once the histories differ and the other one has grown from its members.

| rejected | cause |
| --- | --- |
| Comparing payloads within each append | Appends must reach Raft in link order, and entries before the append's previous log id differ too. |
| That history in the snapshot's metadata | Release 0.2.0 parses it. The receiver fetches the history with a request of its own. |
| Refusing a source whose history has a gap | Every cluster of 0.2.0 has one, so a gateway that it had removed could not be listed again with its `data_dir`. |
| Stopping either side of a conflict between running replicas | Each has a majority of its own voters, and neither can tell which one its operator wants. Both log the cause. |
| Only the file | A crash or a full disk loses it, and a fork that has the later edition ignores notices. |
| Comparing payloads with each peer, in place of the removed learners' ids | It fails once the fork has purged them. |
| Those ids in the membership | Release 0.2.0 stores and sends that structure. |
| A random history id for each start of a sole voter, in place of all checks | After a purge, only a list of all earlier ids tells a fork from a cluster that has shrunk. It would have to be in the snapshots, whose metadata release 0.2.0 parses, and histories of that release have none. |
| Refusing every former member whose entries the source has purged | A gateway that is listed again, or re-keyed, may keep its `data_dir`. |
| Comparing serials | A fork that loads the edition records its serial. |
| The peers ignore the fork's log and go on | An uncommitted addition on a removed gateway looks the same, and its disk would then decide. |

**What remains.** A fork is still copied if it has added and removed its other gateways under release 0.2.0 and has purged those entries: nothing of them is left to compare.
A gateway that runs 0.2.0 compares nothing, and sends no history. A fork that has changed no member, lacks the file `fork`, and ends before the index at which its cluster grew, recovers from a snapshot as a stale disk does if its peers
have purged the entries to compare. It then lacks what it acknowledged alone.
A fork with several voters serves until it has fetched the edition and reaches an added gateway, for the [same reason](editions-rolled-back-with-the-disk.md) as a sole voter. Its leader adds peers unchecked while a member runs 0.2.0.
The comparison with a non-member is periodic, so it misses a fork whose first different entry is less than 100 ms old.

**Open: a follower with stale addresses.** An independent model's check of membership changes found an outage that this comparison introduced. A follower loads an edition with wrong addresses for two new gateways, and
misses both the correction and their addition. It dials only the addresses in its edition and its log, so it cannot compare, and refuses their votes and the entries that hold the correct addresses. If the other two gateways then fail, three of five
elect no leader. Nothing is lost. The test is `known_issue_follower_with_stale_addresses_refuses_the_added_replicas`.
A fix that dialed the address which a non-member announces is undone. A check of it showed that the leader then reached gateways that were listed again with a mistaken address, and made them voters at that address.
After ordinary restarts of the others, the cluster had no leader. The leader would also have to add a key only once its configured address has answered, which is untried.

**Cost.** A follower that has missed its leader's addition first hashes their common log, and needs its own link to that leader. Each membership entry costs each replica one more synced file, of at most 12 kB, which each link also carries once. Each start and each snapshot take one more round trip. Each start fetches one more entry. A sole voter that cannot write the file removes no learner. A sole voter that restarts beside a learner first [compares their common log](sole-voter-fetched-the-common-log.md). The intact gateways wait for an operator if the fork has the highest log. A forged notice now stops a single gateway across restarts, until a restore.

**Tests.** The unit tests in `crates/replication/src/fork.rs` and `membership_history.rs`, which tries all pairs of logs of up to five entries. The `fork_*` and `known_issue_fork_*` tests, `sole_voter_removes_no_learner_until_it_has_recorded_the_removal`, and `first_replica_restarts_beside_a_learner_and_completes_the_growth`, in `crates/replication/tests/operations/membership.rs`.
