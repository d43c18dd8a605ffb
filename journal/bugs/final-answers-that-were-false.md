# Three answers named a false cause

**Found by** independent checks.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Behind the HAProxy file, a submission got 401 although its request was stored and later signed. | The proxy repeated the call after the token's revocation, and passed on the second answer. | It counts a submission's attempts, and answers 500 in place of a later attempt's 4xx other than 409. `txn.conn_retries` would be shorter, but HAProxy 2.6 lacks it. | `stock_tool_haproxy_passes_on_no_rejection_of_a_repeated_submission` |
| A request was refused as `authorization_expired` while its job resubmitted it with renewed tokens. | A repetition is answered from the store, so nothing committed its job's record. | The gateway commits the record before it answers. Sending the request through the log again would subject the renewal to admission, which is full when members are down. | `repeated_submission_with_a_renewed_token_extends_the_authorization` |
| A conflict of idempotency keys got 503 `manifest_mismatch`. | `Conflict` has two causes, and was taken for the second once retention had deleted the other request. | The look-up compares the group's binding. | `conflict_with_a_request_that_is_then_deleted_is_no_manifest_mismatch` |

**Cost.** The proxy keeps up to 100,000 call ids, and a caller repeats a call once more to see a real rejection. A job's repetition takes one commit for each renewed token, and gets 503 if that fails.
