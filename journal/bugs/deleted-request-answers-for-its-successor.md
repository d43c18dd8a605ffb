# A deleted request answered for the next one with its key

**Found by** an independent model's check of storage and recovery.

**Symptom.** Retention deleted a request, and its idempotency key was used again. A follower 200 ms behind answered for the new request with the old signature, with 422, and with `signed` to a cancellation.

**Cause.** Reads of a finished request skipped the read barrier, since it is immutable. Its id is not, if it is derived from a key.

**Fix.** Only a request without a key skips the barrier. A repeated submission goes through the look-up, as that of a pending request does. A wait takes an outcome or a statement only from a request with the same header.

**Rejected.** A barrier only if `retention_days` is set or the request is old: the leader's setting and clock decide, not the follower's.

**Cost.** One read barrier for each read or repetition of a finished request with a key. A submission that overtakes the deletion on a follower gets a retryable 503.

**Test.** `lagging_gateway_never_answers_from_a_deleted_request_whose_key_was_reused` in `crates/api/tests/http/replays.rs`.
