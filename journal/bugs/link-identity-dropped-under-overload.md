# An overloaded replica dropped the identity of a new link

**Found by** an independent model, by reading the replication server.

**Symptom.** A peer that connected while 4,096 requests were in flight stayed unidentified, and so refused, for as long as that link lasted.

**Cause.** The limit also rejected `Identify`, a notification that is sent only once.

**Fix.** `Identify` is exempt from the limit. It completes at once, so this costs nothing.

**Test.** `overloaded_replica_records_the_identity_of_a_link` in `crates/replication/src/gate/tests.rs`.
