# Signers and coordinators witness the log

**Problem.** The boot gate assumes that a majority of disks is current. Independent checks showed two losses on separate processes:

- With all three disks rolled back, a signed request got 404, its idempotency key signed other content, and a revoked token got a signature.
- In a cluster that had grown from one gateway, that one machine's old disk and manifest sufficed: it led alone and signed in a second history.

A test also failed in 4 of 1,801 runs: after `declare-lost --accept-data-loss`, the survivors could reuse the lost disk's ballot, and the gate then admitted that disk.

Release 0.3.0 looked for such forks by comparing memberships, payload hashes and unauthenticated notices, in about 1,200 lines. Each new case had needed another rule,
and none could see a rollback of all disks. No rule inside the gateways can: their disks are all that they know.

**Decision.** The leader signs checkpoints, the other nodes store them, and a gateway whose history lacks one stops. [The manual](../../docs/internals/replication.md#witnesses) has the rules.
An earlier entry rejected witnesses because gateways must acknowledge while signers are offline. They still do: only a cold start waits, and no commit does.

## The model

`tests/gate_model/witness.rs` has three replicas, one witness, two or three entries, two restarts, and rollbacks to any prefix, including the empty one. It takes 12 s on four busy cores.
With three restarts the safe runs have 1.2 to 1.9 million states, and are `--ignored`.

| rules | result |
| --- | --- |
| All | safe, 354,851 states |
| All, but the cold start may miss the witness | a leader that hears it has all its entries, 383,694 states |
| The cold start waits only if the disk is not from before the first checkpoint | loss in 13 steps |
| Log ids in place of term ids | loss in 14 steps: the fork reuses the checkpoint's log id |
| A running leader ignores reports | loss in 14 steps |
| The leader sends a checkpoint before it has checked the report | loss in 14 steps: it replaces the only proof |
| The witness stands in for a stopped peer | loss in 12 steps, with one stale disk |
| Growth from one voter; with and without a witnessed addition | safe, 89,559 states; loss in 9 steps |
| Peers do not compare histories, or compare log ids | a committed entry is replaced in 13 and 16 steps |
| A declaration starts no incarnation | the cluster never serves again beside the witness |

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Telling forks apart | A random step in each Raft term makes log ids unique without a new entry. But it must be drawn inside openraft's election, and terms would soon pass 2^53. | A `BeginTerm` entry with 128 random bits. |
| Where the table of terms lives | In each applied position it costs up to 200 kB per commit. In a file it costs two fsyncs in each failover, and needs its own transfer with snapshots. | One value in the store, written only when a term begins or ends. |
| The incarnation's number | A field needs a log record, a probe and a way for a declaration to change it. | The high 40 bits of the term, which Raft already stores and spreads. A restore of 0.3.0 adds 2^24 and so counts too. |
| Numbering a restore that hears no witness | The wall clock would avoid a second restore, but a clock would decide. | One above its own. A later checkpoint then stops it, and says so. |
| Whether members have witnessed | A local file is missing on an emptied disk. | A flag in `BeginTerm`, which G4 copies. |
| The header that authenticates a later key | Each node saves its edition's. | The leader sends its own with the checkpoint, so a witness parses and verifies nothing. |
| A witness's file | A rename commits the file system's journal, which the audit log's syncs share. | Two files that are overwritten in turn. |
| Overriding the wait | A flag at the start stays in a unit file, and disables the wait for good. | `gateway skip-witnesses`, for one start. |

## Wrong guesses

- **A peer in Raft proves that a start is not cold.** Once two of three have stopped at a checkpoint, the third has no leader, so it cannot confirm the checkpoint and stop. It would let the other two back in, again and again.
  A peer now counts only while no report objects to its log.
- **A report at the start of each link suffices.** Two histories that both extend a witness's checkpoint would never learn of each other. The witness now reports to all gateways whenever the term changes between two checkpoints.
- **The flag for members holds for good.** A restore into a separate cluster, which no signer dials, then never opened. Each incarnation now starts without it.
- **A gateway's manifest tells which edition its cluster has.** On an empty disk it is only a seed file. A checkpoint takes the committed serial, and a cold start compares one with the highest log's.
- **Term ids replace every comparison of payloads.** A log of 0.3.0 has none. In an independent check on separate processes, the first gateway of a grown cluster went back to a snapshot of 0.3.0, served alone,
  and then rejoined under reused log ids: one idempotency key had two signed payloads, depending on the gateway. Release 0.3.0 had refused it. `gate/legacy_history.rs` hashes the common entries again, but only without term ids and between different memberships, so an ordinary upgrade pays nothing.
  For a purged log, comparing `next_node_id` failed its test: a fork that adds learners catches up with it. A fork cannot have promoted the replica, so that is the rule.
- **Only a report counts toward a cold start's threshold.** With exactly t members upgraded, one stopped member kept the cluster closed although t members ran. Up to n - t connected members of 0.3.0 now count.
  Counting all would let a group without any witness end the wait.

## Tests that changed

- Four tests rolled back all disks to lose evidence or requests on purpose. They now accept the loss with a declaration, and keep their verdicts.
- A restored cluster had a lower term than the old one in one test. It now has a higher one, since the witnesses report the old one's.
- A script that emptied a gateway after both of its peers were re-keyed used the earlier order of publication. It is now `emptied_gateway_rejoins_after_both_of_its_first_peers_were_rekeyed`.
- The tests of forks no longer expect a fork to stop when it meets its peers. They still expect that neither side takes an entry of the other. Those of notices and of the record of removed learners went with their mechanisms.

## What remains

[The limits](../../docs/gateways.md#a-rolled-back-cluster) follow from acknowledging before a witness has stored anything. Waiting for one would add a round trip and an fsync to each request, and would stop the API while the coordinators are down.
