# Restarting while a peer is dead

## Problem

The [boot gate](boot-gate.md) asked every other replica. With one of five gateways cut off, two restarts in turn stopped the cluster
although four were running. With three, nothing but a replacement machine ended the wait.

## The model

Each row has two ballots, G5 beside G1 to G4, and no compaction unless it says so. A restart may bring back any older disk.

| rule | replicas | entries per ballot | restarts | states | result |
| --- | --- | --- | --- | --- | --- |
| Ask three open peers | 5 | 1 | 1 | | commit lost in 16 steps |
| Join at any committed entry | 3 | 2 | 1 | | lost in 11 steps |
| Join at a new entry (G5), with a compaction | 3 | 2 | 1 | 0.8 million | safe |
| G5 | 3 | 2 | 2 | 7.8 million | safe |
| G5 | 5 | 1 | 1 | 0.6 million | safe |
| G5 | 5 | 2 | 1 | 25 million | safe |
| G5 | 5 | 1 | 2 | 237 million | safe |
| Skip a stopped peer | 3 | 1 | 1 | | lost |
| Skip a stopped peer, without G5 | 5 | 1 | 2 | | lost in 19 steps |
| The same, so with one stale disk | 5 | 1 | 1 | 60 million | safe |
| Skip a peer that is declared lost, without a fence | 5 | 1 | 1 | | lost in 18 steps |
| The same with a fence (G6), and its return | 3 | 1 | 2 | 2.6 million | safe |
| G6 and the return | 5 | 1 | 1 | 177 million | safe |
| G6 beside a stale disk | 3 | 1 | 1 | | lost in 12 steps |

The last row is the assumption that `declare-lost` prints. The rows under a million states run with the ordinary tests, in 10 s of
CPU time together with those of the [membership](membership.md).

**Wrong guess: one entry per ballot shows that an old entry is unsafe.** It does not: the deposed leader needs a second entry to
commit. **A first model let a peer stop in the middle of a sweep** and still be skipped, and its run with five replicas and one
restart failed. G2 rules that out, since the two sweeps differ, so the model now restarts the sweep.

## Decisions

**G5 races the sweep, and both yield a ballot and a log id.** G3 and G4 are then the same code.

**G5 has its own request.** An empty proposal would work with a leader of 0.1.0, but its response has only an index, and a second
call for the ballot could reach a replica that has restarted in between.

**Probes carry the fences.** The starting design had a phase in which a majority persists the fence. Here a peer persists the
prober's fences before it answers, so a sweep cannot complete before all remaining replicas hold them, and a stale disk gets them back
with its own sweep.

| how a fence ends | result |
| --- | --- |
| Never; the machine returns under a new key | Simplest, but each dead machine would need a new edition, and a restart of every 0.1.0 signer. |
| A second command by the operator | One more step to forget, and it cannot check that the old disk is gone. |
| The lost replica reports its own fence, which it stores only on an empty disk | Chosen. Replacing a gateway works as before, and an old disk stops itself. |

**An empty or damaged disk is marked durably.** A flag in memory would be gone after one more restart, when the rebuilt log looks intact.

**Operator commands use the replication port and the gateway's own key.** The HTTP API needs a token and a leader, which are what
these commands lack. A file in the data directory would need a restart, and could be restored with an old disk.
