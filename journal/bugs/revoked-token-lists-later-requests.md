# A revoked token listed requests that were submitted after its revocation

**Found by** an independent check of the API. It needs no fault.

**How it showed.** A token sent 800 lists at once and was then revoked. The calls that were still queued returned a request that was submitted after the revocation's 204.

**Cause.** The token was checked when the call arrived, and the store was read when its job ran. [An earlier fix](revoked-token-calls-in-progress.md) added a second check to three handlers, and 13 others had none.

**Fix.** The middleware of every operation checks the token again once a `GET` has built its response (`Authenticator::guard_read`). No handler can omit that. Checking in `Jobs::build_response` was the smaller change, but two handlers do not pass through it.
A call with an effect is exempt, since a 401 would hide its acknowledgement. So is the documented 202 of a waiting call, whose handler checks the token after it has read the request.

The first version checked the expiry too. A second independent check found that a waiting `GET` then lost its result when its token expired, so it checks only the revocation.

**Cost.** One look-up in the token table and one allocation for each read.

**Tests.** `waiting_read_gets_its_result_after_the_expiry_of_its_token`, `queued_list_shows_no_request_that_follows_the_revocation_of_its_token`.
