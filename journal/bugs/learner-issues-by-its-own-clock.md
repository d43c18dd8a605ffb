# A learner issued a token's lifetime by its own clock

**Found by** an independent model's check of token lifetimes. It was a regression of the rule that a majority of the voters' number suffices.

**Symptom.** A single gateway's edition lists four more. The first to start is a day ahead, and cannot reach the voter's `address`. A token that it issued for 2 s was valid for a day.

**Cause.** `cluster_clock.rs` compared the number of all known clocks with that of the voters, so the learner's clock stood in for the voter's.

**Fix.** One clock suffices only at a sole voter, which knows itself by leading. A learner beside it needs two clocks that agree, so one wrong clock extends nothing (`token_clocks.rs`).
During an upgrade, a gateway also fell back to its own clock when a known one contradicted it. Now all known clocks must agree there too.

**Cost.** In both cases the call gets 503 after 5 s.

**Tests.** `learner_beside_a_sole_voter_starts_no_lifetime_by_its_own_clock`, `lifetime_during_an_upgrade_needs_only_the_known_clocks_to_agree`.
