# A resumed gateway accepted a revoked token

**Found by** an independent model's check of suspended gateways. Release 0.2.0 does the same.

**Symptom.** For up to a second after its machine resumed, a gateway served reading calls to a token that was revoked during the suspension. Submissions got 401.

**Cause.** The age of the token table's lease came from the monotonic clock, which a suspension stops.

**Fix.** The wall clock's age counts too. A forward step of that clock costs one read barrier.

**What remains.** A suspension that stops both clocks cannot be seen from inside. Only a barrier for each call would cover it, which adds a round trip to each submission
(`known_issue_suspension_that_stops_both_clocks_prolongs_the_lease`).

**Test.** `suspension_that_stops_the_monotonic_clock_ends_the_lease`.
