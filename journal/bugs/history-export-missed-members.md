# A history export missed members that were online

**Found by** an independent check; it was the known issue K42.

**How it showed.** A token of one group kept 48 queries open, and the export of another group got no list from that member. With signers that reached only the followers, an export through the leader got no list at all.

**Cause.** A signer had one queue of 16 for all groups. The client took a full queue, and a gateway's missing link, as final.

**Fix.** Each group has its own 16, and the groups take turns. The client waits for a busy member, and asks the other gateways. It recognizes both causes by their text, so that also works with nodes of 0.4.0.

**Cost.** An offline member takes three calls, or one for each gateway.

**Tests.** `queries_of_one_group_leave_room_for_another`, `history_query_is_repeated_at_a_busy_member`, `history_query_is_repeated_at_each_gateway_that_may_have_a_link`.
