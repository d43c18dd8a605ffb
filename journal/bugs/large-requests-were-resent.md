# Large requests were resent without end

**Found by** independent models' checks of progress and of blame.

| symptom | cause | fix |
| --- | --- | --- |
| Over links of 4 Mbit/s, 8 MiB were never signed. | Each retry and each probe queued another copy behind the first, and a cancellation discarded the first one's shares. | A member gets one copy at a time. A cancelled request's attempts go on, and return their signature. |
| With a low `bytes_per_second`, it was never signed, and other groups starved. | Each retry drained the members whose buckets were full, while the others declined it. | A signer delays a large round until its bucket has no deficit. Small rounds do not wait for that. |
| Five stalled groups kept another's large request waiting. | Unanswered copies counted against the uplink and their links long after they had arrived. | The driver reports when a link's send queue has drained, which frees both. |

Making a statement's repeats free, as `rate_limit` does, would let a coordinator exceed `bytes_per_second` at will. Checking late shares alone did not get the slow
request signed, because the copies of two coordinators shared each link. Discounting all groups' overdue copies alone left a wait of 19 s, 4 to 5 s for each stalled group.

**Cost.** A large package that a full send queue drops is sent again to that member only after two minutes.

**Tests.** `large_request_is_sent_once_over_slow_links_although_the_leader_cancels_and_repeats_it`, `unanswered_large_packages_hold_neither_the_uplink_nor_their_links_once_transferred`,
and `limits_bytes_per_coordinator`, which required a decline and now requires the delay.

**A queue that never drains.** The test without drained links was dropped together with this fix. Restored, it failed, with the same timings as on the commit before the fix: three stalled groups
start their attempts 4.1 and 5.4 s apart, and the healthy group's follows 14.9 s after the first, where the test allowed about 14. Nothing tells such a queue from a busy uplink.
`large_packages_that_never_leave_their_send_queues_hold_the_uplink_only_until_their_first_timeouts` bounds that wait, and requires later requests to take under 3 s in place of 6.
