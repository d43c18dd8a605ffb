# Changing the gateways

## Problem

A node id was an index into the manifest, and the cluster's identity and public term held the replica count. Going from three
gateways to five meant a new, empty cluster, and a stolen key could not be revoked.

## The model

Two ballots of three entries each unless a row says otherwise, G1 to G5, the relay, and at most one stale disk.

| change | replicas | restarts | states | result |
| --- | --- | --- | --- | --- |
| Joint consensus, 2 to 3 and 3 to 2 | 3 | 1 | under 1 million each | safe |
| 3 to 2 beside a declaration (G6) | 3 | 1 | 14 million | safe |
| Joint consensus, 3 to 4 | 4 | 1 | 17 million | safe |
| Joint consensus, 4 to 3 | 4 | 1 | 15 million | safe |
| Joint consensus, one of 3 replaced | 4 | 1 | 34 million | safe |
| The same, and the leaving voter may campaign | 4 | 1 | | commit lost in 19 steps |
| 4 to 3, and the relay also reaches the restarted leader | 4 | 1 | | ballot reused in 20 steps |
| 3 to 5, 5 to 3, 4 to 5, 5 to 4, one of 4 replaced | 5 | 0 | up to 0.3 million | safe |
| The same with two entries per ballot | 5 | 1 | 12 to 32 million | safe |
| 2 to 3, with a separate entry that adds the learner | 3 | 1 | | safe |
| The same with three ballots | 3 | 1 | 15 million | safe |
| 3 to 4 and one of 3 replaced, with that entry | 4 | 1 | 8 and 19 million | safe |
| A sole voter omits the replicas that it has not added | 3 | 1 | | commit lost |
| A sweep omits learners, 3 to 4, with three ballots of two entries | 4 | 1 | | lost in 19 steps |
| One of 3 replaced in one entry | 4 | 0 | | lost in 12 steps |
| One voter added in one entry | 3 and 4 | 2 and 1 | | no loss found |

Not modelled: two stale disks during a change, six replicas, two changes in a row, a re-keyed disk and a second incarnation.
A rule that was safe within these bounds [lost requests](../bugs/omitted-gateway-had-joined.md) outside them.
**Wrong guess: two ballots show that a sweep needs the learners.** The loss takes a third, so the rows with two may miss others like it.

The starting design's own model lost a commit in the last row, and this one
does not; the cause of the difference is not known. Joint consensus is used either way.

The leaving voter's counterexample: it holds X's vote, X returns with a log that already has the new membership, and so X's sweep
omits it. The starting design also kept a *joining* voter from campaigning. That is not needed, since sweeps include learners, and it
would block elections whenever a joining voter has the longest log. All safe rows let it campaign. The check is where vote requests
are sent, so it covers Raft's timer, handovers and the failure detector alike.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| What starts a change | The manifest, which signers and coordinators need anyway. The log records its serial, so a leader with an older one cannot bring a key back. | Commands to add and remove, which make a second list that can disagree with the first. |
| Node ids | A counter in the membership. The public term is `term * 65536 + id`. | A prefix of the key: an empty replica would know its id, but it does not fit into a 64-bit term beside Raft's own. |
| When a replaced key leaves | Once a majority of the new list has caught up, and [the quorum stays large enough](../bugs/double-rekey-shrank-the-quorum.md). | When its successor has: that would keep a stolen key, and rule out a new key on the same machine. |
| A leader with a stolen key | Its peers refuse it as soon as they load the edition. | Waiting for it to hand over. |
| Requests of a replaced key | Each leader authorizes them again, in memory. | A log command, which stores nothing that a later leader cannot compute. |
| Where "stolen" is recorded | On the requester entry, and not in extracts. | A field that reaches signers of 0.1.0, which reject it. |

The term keeps its old formula until the membership has keys. Signers follow the highest term, and until then a gateway of 0.1.0 may lead next.

## What failed

On two busy cores, one run in five of the test with all changes left one request pending for 180 s. The coordinator had retained it
with the old authorization. Each new leader adopted it without dispatching, and handed over when its lease ended. A request that was
authorized again is now never adopted.

On separate machines, a re-keyed gateway exited at its restart, because its manifest did not list the new key. Its peers close the old
key's delivery link as soon as they load the edition, so it had never received it. The tests missed this because their gateways shared
one manifest file. A gateway whose key is not listed now subscribes with that key before it starts its replica. Delivering to the
removed key was rejected: it would not help a gateway that was offline, is new, or had its key stolen. The reverse order is also
possible: the edition is published at the re-keyed gateway, which restarts before a peer has fetched it. So the procedure now waits
until the old name has left the voters.

## Upgrade

Three gateways of 0.1.0 were upgraded one at a time under a loop of `frostproof sign`, with 0.1.0 as client, coordinators and signers.
The run included a return to 0.1.0, and an emptied disk under each version. All 1,278 calls succeeded. After the last gateway, the
leader committed command version 2 and the keys, and 0.1.0 refused the store.
