# One wrong clock deleted finished requests on all gateways

**Found by** two independent models' checks, of the API and of progress.

**How it showed.** With `retention_days = 30`, the leader's clock was a year ahead for 3 s. Requests that were signed seconds earlier got 404, and
their idempotency keys then signed other content. A clock that was behind while a request finished did the same later. A finish time in the future
stopped all further deletion.

**Cause.** An irreversible command compared two raw readings: the leader's cutoff, and the finish time from the leader or the cancelling gateway.

**Fix.** Each gateway sends its wall time every second on the links that carry editions between gateways, where 0.2.0 drops unknown frames. The
cutoff is a time that a majority of recent readings has passed. A stored time is the own clock's unless the majority differs by a minute; without a majority
a finish time is the latest known. At first acceptance times were too; a second model's check showed that this postponed deadlines after a clock's correction.
A single gateway uses its monotonic clock as the second one. No command changes.

**Not chosen.** The monotonic clock alone, in every cluster: it cannot detect a clock that is wrong from the boot, and it delays retention after each
restart. Skipping a stored finish time that is in the future: the cutoff would also delete up to 999 later requests of any age.

**Cost.** Deletion comes a minute later, and pauses until a majority of gateways is upgraded and reaches each other's `listen` address. A single gateway
deletes nothing for ten minutes after its start.

**What remains.** A single gateway believes a clock that is ahead beyond those ten minutes or for a whole retention period, and a restart makes it forget a step. A future finish time, from
0.2.0, a single gateway or clocks without a majority, still delays deletion. A gateway that has not yet received any peer's time stores its own; it redials
every 200 ms. A leader of an earlier release behaves as before.

**Tests.** `retention_follows_the_clocks_of_a_majority` on processes, and those in `crates/node/src/cluster_clock.rs`.
