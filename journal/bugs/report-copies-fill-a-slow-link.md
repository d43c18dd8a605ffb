# Copies of a large report filled a slow link

**Found by** an independent model's check of blame.

**Symptom.** At 20 Mbit/s to the leader, a coordinator sent one report of 8 MB 6 to 12 times, and went on for up to a minute after the exclusion. At 5 Mbit/s the exclusion took over 25 s, where one copy takes 13 s.
Other groups' results waited behind the copies. Release 0.2.0 does the same.

**Cause.** `poll_transcript` timed out after 1 to 2 s whatever the link's rate, and `requeue_in_flight` queued another copy while the earlier ones were still in the link's send queue.
The report also delayed the coordinator's heartbeats to the leader, while the followers received theirs. So the gateways handed over every 1 to 2 s, and each new leader got another copy.

**Fix.** The driver tells the state machine while a gateway has not returned the credit of its transcripts, once that has lasted 200 ms. No large transcript times out until a second after the last such input.
Without the input the timeouts are as before, so no lost signal can stop the copies. A new leader gets every report at once, and small reports never wait.
That alone still left six copies at 20 Mbit/s. A coordinator from which the leader has received a piece of a large message within a second causes no handover if that transfer began within 3 s of the term's start, or of the end of such a transfer.
So a report causes one handover, and the next leader lets it finish. The former leader closes that coordinator's link, which drops the rest of its copy.
The original case then took 1.1 copies at 20, 10 and 5 Mbit/s, and two without the close.

**Rejected.** Doubling the timeout: it still sends four copies at 5 Mbit/s, and delays a dropped report on a fast link.
No handover during any transfer: that took one copy, but kept a leader whose own link was the slow one, as a later check of blame found. At 2 Mbit/s the exclusion took 35 s instead of 3 s, and other groups' requests 0.5 s instead of 0.02 s.

**Cost.** A large report that the leader dropped is repeated only after the link's slow transfers. A gateway of 0.1.0 returns no credit, so it can still get a further copy.
The leader cannot tell its own slow link from the coordinator's slow uplink, where the handover is useless: at 5 Mbit/s another group's request waited up to 6 s, against 2 s without it.
A leader with a slow link stays if the report begins in the first 3 s of its term.
If the link fails during such a report, the handover starts up to a second later.

**Tests.** `large_transcript_is_resent_only_after_its_transfer_or_to_a_new_leader`, `transfer_delays_no_small_transcript_and_none_for_another_gateway`, `piece_is_recent_only_at_its_receiver_and_for_max_age`,
`transfer_at_the_start_of_a_term_causes_no_handover` and `later_transfer_allows_a_handover`.
The two drivers' parts were checked only on a cluster behind a rate-limited proxy, since a count of handovers depends on the machine's load.

**Open.** An independent model's check of the limit on handovers saw 2 to 6 of them in 6 of 16 runs, on a shared uplink of 1 to 4 Mbit/s. At 2 Mbit/s the exclusion took 39 to over 90 s, against 37 s without that limit.
The likely cause is that the new leader's first piece arrives late (`known_issue_restarted_transfer_whose_first_piece_is_late_allows_another_handover`). The limit stays, since without it a leader's own slow link delays every group.

## The leader's placement restarted the report

**Found** while checking whether known issue K3 was still true, on real processes: three gateways, 2-of-3 groups, and a proxy that limits each coordinator's uplink to the gateways to 5 Mbit/s.

**Cause.** [Forwarding](../decisions/forwarding.md) had removed the transfers above, and [placement](../decisions/leader-placement.md) brought them back. The coordinator's pongs queue behind the report for about 190 ms,
on the leader's link or on that of its route's follower. The third gateway then seemed nearer by that much, so the leadership moved every 4 to 9 s, and each new leader got another copy. One copy takes 13 s.

**Fix.** While a large message of a coordinator arrives at the leader, directly or on a route, the leader reports a signing delay of zero. A malicious coordinator gains little, since it can already claim any signing time.
Reporting no delay at all was rejected: no follower could then lead, whatever the leader's fault.

| one report of 8 MB, on a shared machine | from the first large request to the exclusion | bytes on the uplinks |
| --- | --- | --- |
| 0.3.0 | 31 and 35 s | 25 and 16 MB |
| before | 87 and 107 s; two runs were stopped without one, after 64 and 106 s | 30 to 100 MB, where recorded |
| after | 18, 22 and 27 s, of which 14 to 17 s followed the invalid share | 8.4 MB for each coordinator that reported, at most 9.9 |

**What remains** is K3. A result waits for a write batch of 64 KiB and as many unsent bytes in the kernel, so another group's median rose from 0.04 to 0.24 s, and its maximum to 1 s.

**Tests.** `leader_reports_no_signing_delay_while_a_large_message_arrives_directly_or_on_a_route` and `known_issue_k3_small_frame_waits_for_buffered_pieces_on_a_slow_uplink`. The driver's part was checked only by those runs.
