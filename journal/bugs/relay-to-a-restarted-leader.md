# A leaving voter could make a restarted leader lead again

**Found by** an independent model's reading of [the relay](leaving-voter-blocked-the-election.md), and confirmed in the gate's model. It was not reproduced on processes:
an append must reach the leaving voter only after its sender has crashed, restarted and probed that voter twice.

**Cause.** The relay carries the failed leader's committed vote, and went to every lagging peer, including that leader. openraft takes its own committed vote as its election.
It would then append other commands under the ids of entries that it had lost.

**Fix.** The relay skips the replica that the vote names. There is no cost.

**Tests.** `leaving_voter_relays_to_every_lagging_peer_but_the_restarted_leader` in `crates/replication/src/gate/tests.rs`, and `relay_to_the_restarted_leader_reuses_its_ballot` in the model.
