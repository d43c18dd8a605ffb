# A request was signed after its final rejection

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** A response was lost, the token expired, and the repetition returned a final 401 for a request that was then signed.

**Cause.** Only an acknowledgement made a later rejection a timeout.

**Fix.** In both clients, a 401 is a timeout after any attempt that may have stored the request. Other rejections stay final, since a gateway replays a
stored request before it applies the group's settings. A rejected hedge waits for the first attempt, so that a wrong token at a slow gateway stays a rejection.

**Cost.** A wrong token beside a hung gateway can give a timeout, whose cause names the 401.

**Tests.** `rejection_is_not_final_if_an_earlier_attempt_may_have_stored_the_request` in both clients,
`rejected_hedge_leaves_the_outcome_at_a_silent_gateway_unknown` and `test_rejection_is_final_only_if_the_other_gateway_got_no_call`.
