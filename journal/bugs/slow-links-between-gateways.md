# A round trip of 400 ms between gateways failed every call

**Found by** an independent model's check of the core.

**Symptom.** All calls got 503 while all gateways were ready.

**Cause.** openraft ends a read barrier after the leader's lease, 375 ms, and a barrier needs up to two round trips.

**Fix.** A barrier waits for 3 s. That alone left the test failing: openraft also rejects a command while the newest acknowledged heartbeat was sent over a lease ago. The lease is now
1.2 s, with the same heartbeat interval.

A first lease of 750 ms left three faults at 800 ms: 30 of 30 calls failed, the followers stayed ready, and the leader's readiness alternated. Heartbeats to one peer are serial,
so the newest acknowledged one is up to two round trips old. The leader's contact timeout now adds its round trip. And when every replica is too far from a majority to renew
a lease, all report no leader. Reads and revocations use ReadIndex, so no safety depends on the lease.

| round trip | accepted of 30 calls, on real processes | ready |
| --- | --- | --- |
| 650, 800, 1,000 and 1,080 ms | 30 | all, always |
| 1,200 ms | 0 | none |

**Failed attempt.** With a lease of 1.5 s and a round trip of 1.2 s, all gateways were ready, but 4 of 30 calls exceeded the API's 5 s for a barrier.

**Cost.** openraft derives its own timer from the lease. That timer covers only peers of 0.1.0 and a blocked Raft task, and fires after 1.7 to 2.4 s. After a leader of 0.1.0 was paused or
killed, a call took up to 2.0 s, against 1.5 s with the lease of 750 ms.

**Limit.** Above a round trip of 1.1 s every call fails; `known_issue_leader_commits_nothing_with_a_round_trip_above_its_lease` shows it.

**Tests.** `replicas_serve_with_a_round_trip_of_400_ms`, `replicas_serve_with_a_round_trip_of_800_ms`, `replicas_are_ready_only_with_a_round_trip_at_which_commands_commit`.
