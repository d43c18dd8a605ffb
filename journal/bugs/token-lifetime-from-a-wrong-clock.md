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

**A gateway that had read no other clock** still checked by its own, after its start or for as long as it could not dial its peers. Now a call whose token has an expiry waits up to 5 s for one reading, and then gets 503
(`gateway_without_clock_readings_accepts_no_expired_token`). An edition that replaces all peers keeps the earlier median, so it rejects no token (`token_stays_valid_when_an_edition_replaces_all_other_gateways`).
At first the last reading of any peer was kept, forever. A check of the clocks showed that a removed gateway's wrong clock then gave 503 to valid tokens. An edition without peers now clears the median
(`wrong_clock_of_a_removed_gateway_rejects_no_token`, `outvoted_clock_of_a_replaced_gateway_rejects_no_token`).
The cost: such tokens do not work at a gateway that cannot reach any peer's `address`. An expiry that the leader commits would avoid this,
but needs a further command and table, comes a second late, and leaves the final 401 of a gateway whose clock is ahead.

**A gateway that restarted after an edition had replaced all its peers** answered 503 to tokens with an expiry until a new one started. The replaced voters still run, but the log has only their `replication_address`.
That link now [starts with the listener's time](resumed-gateway-trusts-old-readings.md), which stands in for the earlier median. A token must still have expired neither by it nor by the own clock, and issuing does not use it
(`expiring_token_works_at_a_restarted_gateway_whose_peers_are_all_replaced`, `one_wrong_clock_among_replaced_voters_extends_no_lifetime`).

**What remains.** A gateway checks by its own clock where no other exists: a sole voter, and one whose peers may run 0.2.0, which sends no time
(`known_issue_gateway_among_gateways_of_release_0_2_accepts_an_expired_token`). The only alternative is to reject all such tokens there. Without a leader, it also does so for `/v1/status` and `/metrics`.

**Tests.** `lifetime_starts_at_the_time_of_the_majority`, `no_lifetime_starts_without_an_agreeing_majority_of_clocks`, `gateway_whose_clock_is_behind_accepts_no_expired_token`, `one_wrong_clock_extends_no_lifetime`.
