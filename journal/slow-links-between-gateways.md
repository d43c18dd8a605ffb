# A round trip of 400 ms between gateways failed every call

**Found by** an independent model's check of the core.

**Symptom.** All calls got 503 while all gateways were ready.

**Cause.** openraft ends a read barrier after the leader's lease, 375 ms, and a barrier needs up to two round trips.

**Fix.** A barrier waits for 3 s. That alone left the test failing: openraft also rejects a command while the newest acknowledged heartbeat was sent over a lease ago. The lease is now
750 ms, with the same heartbeat interval.

**Cost and limit.** Raft's own timer, which covers only peers of 0.1.0 and a blocked Raft task, fires after 1.25 to 1.5 s, twice as late. A round trip above 750 ms
still fails every write; `known_issue_leader_commits_nothing_with_a_round_trip_above_its_lease` shows it.

**Test.** `replicas_serve_with_a_round_trip_of_400_ms`.
