# Followers of the event feed lost events

**Found by** an independent check of the clients and the proxy.

**How it showed.** A long poll with `cursor=end` whose gateway hung was repeated at another, by HAProxy or by the Python client, and never returned the events in between. `events --follow` kept running, and printed nothing, once its pipe was closed or its disk was full.

**Cause.** Each gateway resolves `end` when it gets the call, so that call is not idempotent. The Rust library had the same mistake. The command's `println!` only stores a write error for the program's exit, which `--follow` never reaches.

**Fix.** Both clients resolve `end` in a call that does not wait, and HAProxy does not repeat a call with it. Never waiting at the gateway would have fixed every caller, but breaks a script that waits for the next event with one call.
The command stops at the first failed write.

**Left.** An event that commits while a client's first call is in progress can fall on either side of `end`.

**Tests.** `end_of_the_event_feed_is_resolved_without_a_wait`, `test_follower_resolves_the_end_of_the_feed_without_a_wait`, `stock_tool_haproxy_repeats_no_call_that_ignores_its_key`, `follower_ends_when_its_output_fails`.
