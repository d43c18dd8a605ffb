# Links of over 700 ms caused elections, and none opened above 1 s

**Found by** an independent model's check of [slow links](slow-links-between-gateways.md), with the delay below TCP.

**Symptom.** With BBR, 16 to 32 of 100 submissions got 503 at a round trip of 800 ms, 11 at 700 ms, and none at 550 ms. With Reno none did at 800 ms. At 1,040 ms a restarted follower never rejoined.

**Cause.** The failure timeout was capped at `max_failure_timeout`, 500 ms, so a stall of one round trip counted as a dead peer. That BBR's probing causes the stall is an inference.
TCP, TLS and the hello take three round trips, and `handshake_timeout` was 3 s. The tests raised the latency only of links that existed.

**Fix.** Above a round trip of 450 ms, the failure timeout and the time allowed for an election are limited to two round trips. Shorter links keep their timeouts. A handshake has 4.4 s.
At 1,040 ms the restarted follower rejoined after 25 s.

| round trip, with BBR | 503 of 100 submissions, per run | elections |
| --- | --- | --- |
| 700 ms | 0 | 0 |
| 800 ms | 0, 0, 0 | 0 |
| 900 ms | 2, 1 | 0 |
| 1,000 ms | 15 | 0 |

**What remains.** Above 800 ms some calls time out without an election, so the manual names that as the limit. The likely cause is the leader's lease, of which a round trip of 1 s leaves 200 ms.

**Cost.** On such a link, a silent leader is noticed after the round trip plus 50 to 500 ms. A dial that gets no answer is repeated after 4.4 s, and not 3 s.

**Tests.** `stalls_of_one_long_round_trip_cause_no_election`, `link_opens_with_a_handshake_of_three_round_trips_of_1100_ms`, `timeout_exceeds_its_maximum_only_with_a_round_trip_that_does_not_fit`,
`replicas_rejoin_and_elect_a_leader_with_a_round_trip_of_about_one_second`.
Two simulations show what remains: `known_issue_stalls_time_out_calls_with_a_round_trip_of_1060_ms`, whose stalls stand in for BBR, and
`known_issue_large_command_times_out_with_a_round_trip_of_800_ms`, which models TCP's slow start. Each has a passing twin at the manual's limit.
