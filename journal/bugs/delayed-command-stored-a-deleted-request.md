# A delayed command stored a deleted request again

**Found by** an independent check, with a leader that was suspended for longer than the retention period. The same cause was behind the known issue K26.

**How it showed.** A request was signed and deleted. When the old leader resumed, the request was pending again, and was signed with other bytes. Reading showed that an ended job could return in the same way.

**Cause.** The resumed leader read a follower's batch from its socket, gave it a new deadline, and forwarded it to its successor. `Accept` recognized a second copy only while the first was stored.
At command version 3, the leader's own results took the same path, and named only the request's id.

**Fix.** Those commands are committed only in the leader's own term. From version 5, `Accept` also [expires](../decisions/preconditions-of-calls-and-commands.md) before retention can have deleted its request.
A large proposal no longer gets a new deadline once its own has passed; that check has no test.

**Cost.** 10 bytes for each request. At version 3, a transfer of the leadership discards the results that are not yet committed, and the successor dispatches those requests again.

**Tests.** `former_leader_passes_on_only_its_own_commands_for_any_leader`, `result_reaches_a_later_leader_only_if_it_names_its_sequence`, `delayed_command_does_not_store_a_deleted_request_again`,
`command_that_is_delayed_beyond_its_jobs_lifetime_stores_nothing`. The first two replace the test of K26, which committed the late command itself: what that command does at version 3 must stay as in 0.3.0.
