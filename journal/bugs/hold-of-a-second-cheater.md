# A round's second cheater got a shorter hold

**Found by** simulator seed 9023282.

**Symptom.** A third further attempt started 985 ms after a coordinator had seen a member's invalid share, while a leader change delayed the case. The limit is two in that second.

**Cause.** The round had two cheaters, and its hold ended one second after the first was seen.

**Fix.** Each invalid share of the round restarts the hold's timer.

**Cost.** While the leader does not acknowledge the proof, the request waits for up to a second after the round's last invalid share.

**Test.** `only_a_further_observation_extends_a_hold`.
