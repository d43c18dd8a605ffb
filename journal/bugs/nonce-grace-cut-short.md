# A short nonce lifetime cut the grace period

**Found by** an independent model's check of progress.

**Symptom.** With `nonce_lifetime_seconds = 1` and a round trip of 2.5 s, every round was declined as `UnknownCommitment`.

**Cause.** A link kept one previous pool, which the next replacement overwrote. And a refill that crossed a large new pool on the wire took it over
its limit, which evicted the nonces of rounds in flight at once.

**Fix.** Each replaced or evicted nonce has its own 10 s. A nonce is moved and never copied, so it still signs once.

**Cost.** A link keeps up to 1,024 evicted nonces, and 14 pools at the shortest lifetime.

**Tests.** `grace_period_outlasts_further_replacements`. `drops_oldest_nonces_of_a_full_pool_and_serves_a_deeper_burst` required the decline at once;
it now requires one share within the 10 s, and the same declines afterwards.
