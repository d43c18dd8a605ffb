# Newest first starved the oldest calls of a closed loop

Found by a review of the Rust client's [limits](../decisions/client-limits.md), before their release.

- **Symptom.** 5,000 tasks called `Client::sign` in a loop for one group, with a timeout of 30 s. In 45 s, 145,213 calls were signed and 492 timed out, unsent. With the fix, 150,791 were signed, none failed, and the slowest took 4.1 s. One run each.
- **Cause.** A free permit went to the newest waiting call. In a closed loop each call that ends adds a newer one, so the oldest never got a turn.
- **Fix.** `wait_queue.rs` serves the oldest first, unless the queue would take more than half of the timeout at its measured rate. This also covers throttled submissions.
- **Not chosen.** Always the oldest: under lasting overload each call is sent just before its timeout. The newest once any call has waited long: after an outage, a closed loop would starve calls for ever.
- **Cost.** Until an overload has built such a queue, and under a lasting one of less than 1.5 times the capacity, a call can spend half of its timeout in the client.
- **What is left.** A closed loop whose queue takes more than half of the timeout counts as overloaded, and some of its calls time out. At that point the client cannot tell it from an open load.
- **Tests.** `closed_loop_starves_no_call`, `closed_loop_recovers_from_an_outage_that_exceeds_the_timeout`, and `lasting_overload_leaves_served_calls_time_to_finish` for the opposite case.
