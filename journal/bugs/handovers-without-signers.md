# Gateways passed the leadership around while no signer was reachable

**Found by** an independent model's check of the signers. 0.2.0 has the bug.

**Symptom.** With all signers unreachable over open links and a backlog of requests, three healthy gateways handed over every 5 to 9 s.

**Cause.** A coordinator that reaches no signer holds most requests without an answer. The leader took an expired lease for a broken link to that coordinator, which every follower still heard.

**Fix.** An expired lease counts against the link only if the coordinator reports ready signers.

**Cost.** A link that fails only toward such a coordinator is noticed one lease after its signers return.

**Test.** `unanswered_dispatches_cause_a_handover_only_if_their_coordinator_has_signers`.
