# `sign --retry-refused` undid a cancellation, or was ignored

**Found by** an independent model's check of the clients.

**Symptom.** A waiting `sign --retry-refused` replaced requests as soon as `cancel` refused them, and the release was signed.
After an outage of 15 s, the option had no effect.

**Cause.** The command asked only whether a request was stored, and replaced it at any later refusal. It discarded a failure of that look-up,
whose timeout was shorter than the submission's.

**Fix.** `reattachment.rs` chooses each file's key once, before the submission, and skips only keys that were refused before the command
started. Look-ups have the signing timeout, and a failure is that file's result.

The state at the look-up is not enough, since reading large files or an outage can delay it beyond a cancellation. So the run computes a lower bound of its
start on the gateways' clocks: the status's `earliest_now_unix_ms`, less the run's age when that response has arrived. It replaces only refusals with an earlier `finished_at_unix_ms`.
That field is the slowest clock that dates outcomes, so latency and a difference between the gateways' clocks can only keep a refusal. `cancel` exits 1 s late, which puts a retry that follows it beyond the usual uncertainty.
Other refusals, which nobody asked for, are also compared with the responding gateway's own clock, and get 1 s of tolerance in place of a delay.

A later check restarted a gateway whose clock was 30 s ahead and that could not dial its peers. It reported its own clock as the slowest, and a cancellation was replaced.
Now an unknown clock counts as a minute behind the median, the most at which it still dates outcomes, and the field is 0 unless the clocks of a majority are known.

**Failed attempts.** The first fix took the refusal's age from the `Date` header and resolved doubt in favour of the retry, so a cancellation in the first second of a run was still replaced.
The client's wall clock would disable the option on a machine whose clock is behind. A log position as the run's marker needs no clock, but the call that fetches it can be late too.

**Cost.** `cancel` takes 1 s longer, and a run that finds a refusal reads the status three times. If gateway clocks differ by over 1 s, a retry works only after that difference, at most two minutes. Through a gateway that has not heard a peer's clock since its own start (the peer is down, unreachable or runs 0.2.0),
a cancellation can be retried only after a minute, and not at all while it knows no majority. A refusal that a wrong clock dated in the future
is kept until that time; another `--release` label gives new keys. The order still rests on wall clocks: it can be wrong if they step forward between a cancellation and a delayed look-up, or, with a gateway of 0.2.0, by the difference between them.
It can also be wrong if the gateway that dates the cancellation is over a minute behind and knows no other clock.

**Tests.** `cancellation_ends_a_waiting_retry`, `after_an_outage_only_a_retry_that_began_after_the_cancellation_replaces_the_request` and
`retry_with_slow_lookups_keeps_a_cancellation_that_follows_its_start` failed before the fix. `retry_directly_after_a_cancellation_replaces_the_request` guards the other direction.
`earliest_event_time_allows_for_unknown_clocks` failed before the later fix.
