# An expired ID token signed, and one slow clock failed valid ones

**Found by** an independent check of CI identities.

**How it showed.** A statement that was sent 20 s after its ID token's expiry was signed, since the call's headers had arrived in time. One gateway whose clock was 120 s behind failed 10 of 10 jobs with a final 401, beside two healthy gateways.

**Cause.** The check after an upload looked only at the publisher's record, which has no expiry. A start time in the future was reported as an invalid token, although a retry can remove that.

**Fix.** The one function that reads a caller's body checks the job's expiry too. An early token gets 503, which every released client repeats at another gateway.

**Tests.** `id_token_that_expires_during_the_upload_stores_nothing`, `id_token_that_starts_later_gets_a_retryable_answer`.
