# A wait reported a store error as `pending`

**Found by** a model's reading of the code.

**How it showed.** With injected read errors, a call with `wait=300` returned 202 at once, whatever the request's state.

**Cause.** The read of an outcome after a wait discarded its error.

**Fix.** The call, or the batch item, gets 503, so the client moves to another gateway.

**Test.** `wait_on_a_gateway_that_cannot_read_its_store_is_not_reported_as_pending`.
