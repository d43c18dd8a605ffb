# Stuck groups limited a healthy group's release (K36, part of K16)

**Found by** an independent check.

**How it showed.** With 50,000 groups, two stuck ones limited each healthy group to one pending request. With 22,000, of which 80% lacked members, a healthy group got 429 for its first.
Reading the rule showed a third case, at any size: beside two stuck groups, a healthy release got 188 requests in, since a busy group may fill only the half that they hold.

**Cause.** A group's share of the reserve was rounded up to one request, so the shares together exceeded the reserve, and a stalled group could use its share too.
Behind that, the requests of stalled groups counted against healthy ones.

**Fix.** It is the second bug in this mechanism, so the rule changed: [a healthy group's limits ignore the stalled groups' load](../decisions/admission-beside-stalled-groups.md).
The shares take at most a quarter of a limit, and a stalled group's share is not rounded up.

**Cost.** Up to twice `max_pending_requests` can be pending, and likewise for backfill. With over 4,000 groups, a stalled group's first request gets 429 once the cluster is half full.

**Tests.** `release_is_admitted_for_any_number_of_groups_and_of_stuck_groups`, `groups_that_stall_in_turn_stay_within_the_capacity`, `two_stuck_groups_of_50000_leave_a_healthy_group_its_release`,
`first_requests_of_stuck_groups_leave_a_healthy_group_its_release`, `load_of_groups_does_not_count_for_others_while_they_are_reported_as_stalled` and `uncommitted_load_of_a_stalled_group_does_not_count_for_others`.
