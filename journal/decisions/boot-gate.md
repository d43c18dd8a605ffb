# The boot gate

## Problem

A gateway can return with an old or empty disk, and cannot know it. In the starting design's trial, stock openraft lost an
acknowledged write in 20 of 20 runs that rolled one disk back and restarted all three with the old leader last. That design
proposed a gate, with a second sweep and a log copy that were untried.

## The model

`crates/replication/tests/gate_model` is a stateright model of elections, appends, the leader's unflushed entry, compaction,
restarts with any older disk, and each probe and copy step. It checks that no commit is lost, that no ballot is won twice, and
that the peer with the highest log can always serve a copy. Replicas hold no indexes of each other, so sorting them removes the
symmetry.

| replicas | ballots | entries per ballot | restarts | compactions | states | result |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 3 | 1 | 3.1 million | safe |
| 3 | 3 | 1 | 1 | 1 | 0.6 million | safe |
| 5 | 2 | 1 | 1 | 1 | 1.1 million | safe |
| 3 | 2 | 2 | 2 | 1 | 11 million | safe |
| 3 | 3 | 1 | 3 | 1 | 93 million | safe |
| 5 | 2 | 1 | 2 | 0 | 107 million | safe |

The first three rows run with the ordinary tests. Five replicas with two restarts *and* a compaction did not finish in 47 CPU
minutes, and three restarts were not attempted. So two stale disks and a compacted peer are checked separately for five replicas,
and together only by the random simulation.

| change | 3 replicas | 5 replicas |
| --- | --- | --- |
| probe a majority (G1) | commit lost, 1 restart | lost, 2 restarts, even when asking 3 of the 4 others |
| one sweep (G2) | lost, 3 restarts | lost, 2 restarts |
| highest vote not persisted (G3) | lost, 1 restart | lost, 1 restart |
| log not copied (G4) | lost, 1 restart | lost, 1 restart |
| a majority of stale disks | lost, 2 restarts | not run |

**Wrong guess: one sweep is enough for three replicas.** The starting design blamed the one-sweep loss on staleness moving between
five disks, and a test was written to assert that three are safe. It failed. A leader can commit on its followers' word before its
own flush, so an ordinary crash removes an entry from a disk that is not stale:

1. X acknowledges e, is rolled back, and probes A, which does not have e yet.
2. A acknowledges e, and the leader commits it. The leader crashes before its own flush.
3. X probes the restarted leader, which no longer has e, and opens its gate. Only A holds e.
4. A is rolled back, as the only stale disk, and e is gone.

## Departures from the starting design

**Always copy; never follow as a non-voter.** The design caught up from the leader if there was one and by copying otherwise. That
needs a Raft instance that accepts appends but withholds votes, and a switch to copying when the leader dies. The copy alone covers
both cases. Its target is fixed, so it ends under any load, and openraft only ever starts as a full voter. The cost: a replica
cannot finish its gate if the source dies, until that source is back.

**The copy survives changes at the source.** The design restarted it whenever either side's vote or log changed, which under load is
always. Logs that share an id share everything before it, so each request only checks that the source still has the target.

**The vote floor is an ordinary vote.** The design refused all votes in the highest term or below. With openraft's totally ordered
ballots (term, then node), persisting the highest ballot is enough, and Raft's own comparison does the rest. Two ballots of one term
can both win, so the public term is `term * replica_count + node`.

**A random incarnation id.** Initializing a replaced disk would create a second history with the same log ids. The id is stored in
the log and in the applied state, and the gate refuses a peer with another. Letting a never-elected incarnation yield automatically
was rejected, because its operator holds an admin token that would then silently not work.

## Testing the implementation

With G4 disabled for replicas that have a disk, every test still passed, including the one written for exactly that case: the old
leader's gate opened first, and it won the election and repaired the others. That test now gives the old leader a long election
timeout, and fails without G4. G1 to G3 are tested against scripted peers. 100 seeds of random crashes, rollbacks and partitions
under turmoil, half with five replicas, lost nothing.
