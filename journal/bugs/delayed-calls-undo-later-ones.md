# A delayed call undid a later one

**Found by** independent checks, with a gateway that was suspended after a call had arrived, or a proxy that held it. One case was the known issue K17.

**How it showed.** An abandoned attempt of `retention --seconds 1` took effect after `retention --forever`, and signed requests were deleted. A lost response to `publishers add` left two publishers,
and a late attempt revived a removed one. A late cancellation refused a later request with the same key. A late upload replaced a group's newer public share. A repeated call left a second token.

**Cause.** Each handler read the revision, resolved the id or drew a random id when the call arrived, so the copy looked like a new call.

**Fix.** [An optional header for each call](../decisions/preconditions-of-calls-and-commands.md), which the clients always send. It works at every command version that has the call.

**Cost.** One more call for three of them. Of two concurrent `PUT /v1/retention`, one can now get 503 or 412.

**Tests.** `api/tests/http/delayed_calls.rs`, `cancellation_that_is_read_late_spares_a_later_request_with_the_same_id`, and the clients' tests of each header.
The check's script for retention suspended a gateway at the command's first call, which is now a read. `abandoned_attempt_of_a_short_retention_does_not_replace_a_later_period` holds the `PUT` itself, and has the same verdict on the period.
