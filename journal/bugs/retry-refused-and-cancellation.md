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

That order still rested on wall clocks: a step forward during the run, or a cancelling gateway that was behind and knew no other clock, let a later cancellation be replaced.
Now each gateway remembers when it applied the last 65,536 cancellations, on its monotonic clock, and the look-up's `Frostproof-Cancellation-Age` gives a lower bound of the age. The run replaces a cancellation that is a quarter older than itself.
It keeps one that may be younger, if the gateway has been ready since the run's start and the wall clocks differ from that age by over 5 s. Without the first condition, a retry failed after a restart of the gateways. Comparing with the run's age before the look-up let a slow uplink hide a step of 30 s, as an independent model's check showed (`slow_request_hides_no_step_of_the_wall_clocks`). In all other cases the wall clocks decide (`cancellation_order.rs`).

The run's age still came from the client's clocks. An independent model's check of the clients slewed them by 8%, and paused them for 10 s, and each time a later cancellation was replaced.
Now the run also reads the slowest gateway clock before its files, unless that takes 500 ms or lacks a peer's clock. The wall clocks replace a cancellation only if it precedes that bound too.
If only its age says so, the run reads the clock again, and counts its own age as at least what the gateways' clocks show.

After a restart of all gateways, 2 of 31 retries still kept an earlier cancellation. The likely cause is a reading from before the gateway had read every peer's clock, which the run kept.
Before it keeps a cancellation that only such a reading makes doubtful, it now polls the status for up to 10 s, once per run (`retry_waits_until_a_restarted_gateway_has_read_the_clocks_of_its_peers`).

**Failed attempts.** The first fix took the refusal's age from the `Date` header and resolved doubt in favour of the retry, so a cancellation in the first second of a run was still replaced.
The client's wall clock would disable the option on a machine whose clock is behind. A log position as the run's marker needs no clock, but the call that fetches it can be late too. So can the run's first look-up.
Deciding by the age alone is always safe, but ignores the option after a restart of the gateways, which is the second symptom.
Letting the age decide whenever the gateway had no outage caused three regressions, which an independent model's check of the clocks found. NTP slews monotonic clocks too, so at 8% a later cancellation was replaced.
A pause of 2 s made an earlier one seem later, and so did a slow response.
Taking the difference of an early and a late reading as time that the client had lost mixed up two gateways' clocks, hid a step of 30 s, and missed a later pause, as a check of that fix showed.

**Cost.** `cancel` takes 1 s longer. A run that finds a refusal without a replacement reads the status three times, and makes up to three further look-ups for each cancellation. A gateway keeps up to 4 MB of ages.
Each retry also reads the status at its start, and waits up to 2 s for that. It repeats only a slow reading: three readings at a round trip of 350 ms used up the time in which the age decides (`retry_takes_one_initial_reading_of_a_gateway_that_lacks_a_clock`).
If the gateways' clocks differ by over 1 s, a retry directly after `cancel` can keep a cancellation that it looks up after 4 s or more.
A refusal other than a cancellation that a wrong clock dated in the future is kept until that time; another `--release` label gives new keys.

**What remains.** If the responding gateway restarts or has an outage during the run, only wall clocks span the gap: to both sides, a cancellation just before the start looks like one just after it whose finish time is early.
There, and at a gateway of 0.2.0, a clock that steps forward or that dated the cancellation early can still let it be replaced (`known_issue_retry_trusts_the_finish_time_after_a_restart_of_its_gateway`).
So can an error of up to 5 s at any gateway, which resembles a pause (`known_issue_small_step_of_the_wall_clocks_resembles_a_pause`), and a slew that speeds up the clocks of all gateways, as it does a single one's.
A slow gateway clock that is corrected during the run resembles a pause of the client, so the run keeps the cancellations within that error.
The client's clocks are unchecked before the first reading, and if no gateway gives a usable one within 2 s (`known_issue_stock_tool_retry_trusts_a_slow_clock_without_a_gateway_at_its_start`).
Where the wall clocks decide and the gateway lacks a peer's clock, the run keeps a cancellation of the last minute, or any while no majority is known. After a `cancel` they decide once the run has read its files for over 4 s, or if its gateway restarts or has an outage at the start (`known_issue_unknown_clock_keeps_a_cancellation_before_a_long_read`).

**Tests.** `cancellation_ends_a_waiting_retry`, `after_an_outage_only_a_retry_that_began_after_the_cancellation_replaces_the_request` and
`retry_with_slow_lookups_keeps_a_cancellation_that_follows_its_start` failed before the fix. `retry_directly_after_a_cancellation_replaces_the_request` guards the other direction.
`earliest_event_time_allows_for_unknown_clocks` failed before the later fix.
`retry_keeps_a_later_cancellation_whose_finish_time_is_early` and `retry_replaces_an_earlier_cancellation_whose_finish_time_is_late` failed before the age was reported.
`stock_tool_retry_with_a_slow_clock_keeps_a_cancellation_that_follows_its_start` fails without the early reading, and `retry_replaces_an_earlier_cancellation_although_its_first_gateway_has_a_slow_clock` with the difference of two.
Those in `cancellation_order.rs` cover the three regressions.
