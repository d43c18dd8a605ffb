# A restart during a re-key stopped three gateways

**Found by** an independent model's check of recorded histories.

**Symptom.** One of three gateways was re-keyed, and a follower restarted before the new key ran. The cluster stayed down until the old name was declared lost.

**Cause.** Between the old key's removal and the new one's promotion, every quorum needs both other gateways, so the follower could pass the gate only by a sweep.
The sweep waited for the new key. Once that ran, it waited for the old one, which had the same address.

**Open.** The cluster waits and names the gateway, and the remedy is in the manual. A sweep that omitted a listed key which the highest log had not added ended the outage,
but [lost requests](omitted-gateway-had-joined.md), and was removed. The leader still adds a key as a learner only once it has answered, at the cost of one more log entry.

**Not tried.** Omitting that key only if the swept replicas whose gates are open intersect every quorum. Such a replica is not stale, so it would hold the addition.
The model would have to cover two stale disks of five and two changes in a row, and two restarts among three replicas did not finish in 19 CPU minutes.

| rejected | cause |
| --- | --- |
| Omitting a silent learner | It may hold its own promotion alone, and win with a forgotten vote. |
| Omitting keys whatever the number of voters | The disk of a sole voter, from just before its cluster grew, would lead alone. |
| Keeping the old key until the new one has caught up | Both may have one address. |
| An empty address as the mark of a learner that has never run | A leader of 0.2.0 would promote it without another entry. |

A leader of 0.2.0 adds keys only together with a serial. So beside a connected member of 0.2.0, all keys are added at once. If that member was
down at the time and leads later, the new gateway waits until an upgraded one leads.

**Tests.** `known_issue_restart_during_a_rekey_waits_for_the_new_key` and `disk_of_a_sole_voter_waits_for_the_replicas_that_it_has_not_added` in `crates/replication/tests/operations/membership.rs`.
