# A learner issues a token's lifetime by its own clock

**Found by** an independent model's check of token lifetimes. It is a regression of the rule that a majority of the voters' number suffices, and open, with no test yet.

**Symptom.** A single gateway's edition lists four more. The first to start is a day ahead, and cannot reach the voter's `address`. A token that it issues for 2 s is valid for a day.

**Cause.** `cluster_clock.rs` compares the number of all known clocks with that of the voters, so the learner's clock stands in for the voter's.
