# A paused gateway backdated cancellations although all clocks were correct

**Found by** an independent model's check of the clients.

**How it showed.** A follower was stopped with SIGSTOP for 240 s, and then reached no peer's `listen` port for 2 s. In 4 of 7 trials it dated cancellations about 150 s early.
An earlier `sign --retry-refused` then signed the cancelled file, and retention deleted a request before its period had ended.

**Cause.** Each gateway sent its time unasked, and the receiver dated a frame by when it read it. The frames that had queued in the sockets counted as recent readings, outvoted the
correct own clock, and confirmed their own time.

**Fix.** A gateway queries each peer every second with its monotonic time, which the answer repeats. It discards an answer that arrives more than 5 s after the query, whatever delayed it.
After a pause only the earlier readings remain. They advance with the monotonic clock and confirm nothing. Queries need link version 3.

**Not chosen.** Detecting the own pause: a stalled link delays frames too.

**Cost.** One more small frame a second on each link between gateways. A peer whose round trip stays above 5 s counts as unreachable for the clocks.

**What remains.** A reading can be behind by up to 5 s. A suspension that also stops the monotonic clock hides the age of queries as well as that of readings ([fixed separately](resumed-gateway-trusts-old-readings.md)).

**Test.** `answer_that_a_pause_delayed_neither_dates_nor_confirms_an_event`. The clock tests on processes cover the exchange.
