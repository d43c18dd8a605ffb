# A backlog of small cases stopped a signer's rounds

**Found by** an independent model's check of blame.

**Symptom.** One cheater was needed in 1,856 groups, and the signers lacked CPU time. A request of a group without the cheater waited 8 to 23 s, and an honest signer's `/healthz` up to 10 s.

**Cause.** The signer judged each small case and bundle inside the link's event handler, about 200 in one turn, ahead of all rounds. It also kept only 256 verdicts, so with more open cases it verified each share again for the bundle.

**Fix.** Small cases and bundles wait in a queue in which groups take turns, and the signer checks one before each slice of rounds. It keeps 4,096 verdicts.

**Cost.** A signer that is saturated with rounds gives proofs about half of its time, and no longer all. The queue holds up to 8,192 proofs; beyond that they go first again.

**Test.** `round_does_not_wait_for_a_backlog_of_small_cases_and_each_share_is_verified_once`.
