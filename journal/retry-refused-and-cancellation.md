# `sign --retry-refused` undid a cancellation, or was ignored

**Found by** an independent model's check of the clients.

**Symptom.** A waiting `sign --retry-refused` replaced requests as soon as `cancel` refused them, and the release was signed.
After an outage of 15 s, the option had no effect.

**Cause.** The command asked only whether a request was stored, and replaced it at any later refusal. It discarded a failure of that look-up,
whose timeout was shorter than the submission's.

**Fix.** `reattachment.rs` chooses each file's key once, before the submission, and skips only keys that were refused before the command
started. Look-ups have the signing timeout, and a failure is that file's result.

The state at the look-up is not enough, since reading large files or an outage can delay it beyond a cancellation. So the refusal's
age is taken from `finished_at_unix_ms` and the response's `Date`, and compared with the run's monotonic duration. Comparing with the
client's wall clock would disable the option on a machine whose clock is behind. `Date` has whole seconds, so a cancellation within the
first second of a run, and before its look-up, can count as earlier. The look-up's round trip and a difference between the gateways' clocks add to that.

**Cost.** None.

**Tests.** `cancellation_ends_a_waiting_retry` and
`after_an_outage_only_a_retry_that_began_after_the_cancellation_replaces_the_request` failed before the fix.
