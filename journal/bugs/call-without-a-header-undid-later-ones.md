# A call without its header undid later ones

**Found by** an independent check; these are the parts of K17 and K33 that a gateway can see.

**How it showed.** While a call waited at a gateway, other calls took effect. It then cancelled a later request with the same key, replaced a later retention period or public share, or added a removed publisher again.
At command version 4, a resumed gateway stored a deleted request again.

**Cause.** Without a header, the handlers took their state from after the read barrier. Below version 5, nothing checked a command's expiry.

**Fix.** [Each such call is bound to the state at its arrival](../decisions/preconditions-of-calls-and-commands.md#calls-without-a-header), and the proposer checks the expiry.

**Cost.** At a gateway that lags by a second or more, such a call gets 503 if it follows a change of the same subject within that lag. Until the raise to version 5, a submission after 2 s without one waits for a read barrier.

**Tests.** `cancellation_without_a_header_spares_a_request_that_reuses_the_id_after_its_arrival`, `retention_call_without_a_header_does_not_replace_a_period_from_after_its_arrival`,
`upload_without_a_header_does_not_replace_a_share_from_after_its_arrival`, `call_without_a_key_does_not_repeat_a_publisher_from_after_its_arrival`, `resumed_gateway_of_version_4_does_not_store_a_deleted_request_again`.
The first was the test of K17, which now holds the call outside the gateway. K26 has its row and its test again.
