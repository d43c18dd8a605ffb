# An undecided case changed the leader every second

Found by an independent model's check of the core. A case lacked one accusation, and under a partial partition each leader lacked a member that a follower reached. There were 80 handovers in 90 s, and no term lasted
the 5 s that a deadline refusal needs, in any group.

An overdue case counted as a stall of age zero, so its confirmation time never grew, and the accused counted as a member that the case needs. Now only members whose answer is missing count. A case has no stored time,
so one that an earlier leader opened gets the longest confirmation, 10 s. The same scenario now ends in the refusal after 23 s and 7 handovers, where it takes 16 s without a cheater. The cost is that a case which needs a second handover waits 11 s for it.

Tests: `crates/gateway/tests/state_machine/case_handovers.rs`.
