# Under load, a distant gateway never counted as caught up

**Found by** an independent model's check of the core.

**Symptom.** With one of three gateways 500 ms away, a re-key did not start until the load ended.

**Cause.** It had to hold what was committed 250 ms ago, and always lags by its round trip.

**Fix.** It may lag by 1.5 s, twice the longest supported round trip.

**Cost.** Commits can pause that long when a change makes such a gateway part of the quorum.

**Test.** `removal_counts_on_a_distant_replica_under_load` in `crates/replication/tests/simulation/main.rs`.
