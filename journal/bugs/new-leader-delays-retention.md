# A leader with a new disk delayed retention by a further period

**Found by** an independent model's check of the clocks.

**Symptom.** After an upgrade, or behind a finish time that one clock had dated, nothing was deleted for a further `retention_days` while a gateway with a new disk led.

**Cause.** Such a request expires only by [running time](retention-and-wrong-clocks.md), a new disk counts from 0, and only the leader proposed the expiry.

**Fix.** A follower with `retention_days` proposes it too, while the oldest request's finish time is in the future, or is unconfirmed and precedes the leader's cutoff.
A follower with a shorter period must not delete sooner without ever leading. It therefore takes the leader's period from the last cutoff in the log and its own confirmed time, and uses the longer one.
An outdated cutoff only lengthens that period.

**Not chosen.** A handover to an older disk: the leader does not know the others' running times. Letting followers always apply theirs: one fast monotonic clock would then override confirmed finish times.

**Cost.** While such requests expire, each gateway can propose one small command a second.

**What remains.** Under that leader, a confirmed finish time that was ahead by less than the period delays deletion by its error. Once that time has passed, nothing shows that it was wrong.

**Test.** `follower_expires_requests_by_the_period_of_a_leader_with_a_new_disk`.
