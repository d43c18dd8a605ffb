# Going back to 0.1.0 just after the raise discarded the log

**Found by** an independent model's check of upgrades.

**Symptom.** All gateways were killed just after `raised the command version`, and started with 0.1.0. It refused nothing, moved each log aside as damaged, and answered 404 for 10 to 18 signed requests.

**Cause.** Release 0.1.0 refuses a store above command version 1, but takes a log entry with the members' keys for damage. The leader appended that entry while the raise was still in the store's write buffer, or before the raise.

**Fix.** A replica fsyncs its state once it has applied the raise, and the leader appends the keys only after that. Release 0.1.0 serves only if all gateways start, so the leader's refusal is enough.
Gateways that discarded their logs recover from it when they are upgraded again.

**Regression.** The keys also waited for all gateways to be connected, so a death just after the raise left the log without them, and no gateway could be removed. An independent model's check of this fix found that.
The raise proves that all are upgraded, so it is now the only condition.

**Cost.** One fsync in each gateway's life. The keys follow the raise by up to 250 ms.

**Test.** `keys_follow_a_durable_raise_while_a_replica_is_down`. A test that killed a gateway process passed without the fix too, since the kill came too late.
