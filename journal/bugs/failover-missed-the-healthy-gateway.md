# Retries alternated between two failing gateways

**Found by** an independent model's check of the clients.

**Symptom.** Two of three gateways were ready and answered each item with 503. `sign` timed out without a call to the third.

**Cause.** Only penalties steered the repetition of a batch. The Rust client ignores them when a majority has one, and in both clients
they expire after 5 s, which one failing call can take.

**Fix.** After a failure, a call or its repetition goes to the gateway that is up and whose last failed call is oldest. It does not wait
for `Retry-After` while some gateway has no penalty. First attempts choose as before.

**Cost.** A retry may go to a more distant gateway.

**Tests.** `batch_reaches_the_third_gateway_past_two_that_are_ready_and_fail` and
`test_third_gateway_is_reached_although_the_penalties_of_two_expire` failed before the fix. Their first versions passed without it:
the bug needs a probe that succeeds after the failure.
