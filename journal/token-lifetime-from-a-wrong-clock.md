# One wrong clock prolonged a token

**Found by** an independent model's check of the clients, and by reading the other uses of the clock.

**Symptom.** A token for 5 s, issued through a gateway whose clock was a day ahead, worked for a day on the others. A gateway whose clock was behind accepted
expired tokens, and old tokens of signers.

**Cause.** The stored expiry was the issuing gateway's time plus the lifetime, and each gateway checked it by its own clock.

**Fix.** The lifetime starts at the median of the gateways' clocks. Unless a majority is known and agrees within a minute, the call gets 503. A token is accepted only if it has expired neither by
the median nor by the own clock; where the clocks disagree about that, the call gets 503 and not 401. A signer's token is checked against the own clock unless a majority contradicts it.

**Failed attempt.** Issuing by the own clock unless a majority contradicts it still added an offset of under a minute, and any offset while a second gateway was down.

**Regressions,** found by another check of the clients.
- A gateway whose clock was under a minute ahead answered a final 401 to a token that had expired only by that clock. It now answers 503 (`token_that_has_expired_by_one_clock_gets_no_final_rejection`).
- After an edition added gateways to a single one, no lifetime was issued until they started. As many clocks as a majority of the log's voters now suffice, if all known ones agree (`lifetime_needs_no_clock_of_a_gateway_that_has_not_joined`).
  The clocks of removed gateways are not read, so an edition that replaces most voters still gives 503 until a new gateway starts: the one remaining clock could be wrong.

**Cost.** A gateway whose clock is ahead answers 503 to tokens that have expired only by its clock. So does a correct one that knows only one other clock, if that is ahead.

**What remains.** A gateway that has read no other clock checks by its own: a single gateway, one among gateways of 0.2.0, or one that has just started. Until all gateways are upgraded, it also issues by its own (`known_issue_gateway_without_clock_readings_accepts_an_expired_token`).

**Tests.** `lifetime_starts_at_the_time_of_the_majority`, `no_lifetime_starts_without_an_agreeing_majority_of_clocks`, `gateway_whose_clock_is_behind_accepts_no_expired_token`, `one_wrong_clock_extends_no_lifetime`.
