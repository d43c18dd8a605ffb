# A member was excluded for an equivocated round

The journal suspected it, and an independent model reproduced it. With the holders of the other package 160 ms from the gateways, a cheater was excluded about 60 ms before its coordinator's ban.
After f + 1 accusations the leader waited 100 ms for connected members, and not at all for others.

It now waits for every member that is neither excluded nor retired, for up to 4 s: the longest supported round trip, 3 s, and the second for which a header waits for its report. A timeout from measured round trips
would be shorter, but the leader measures none, and a cut-off holder has none. No timeout is enough for every run: see [cases-after-a-ban.md](cases-after-a-ban.md).

The longer wait would have cost P4. Where no set exists without the cheater, fallback attempts would have selected it once or twice a second. So a coordinator omits the accused in that group for 5 s from each announcement of the
case, and the leader announces it again when the wait starts. The omission ends by itself, since an unlimited one would be an exclusion without accusations. A case that only awaits objections causes no handover, which would restart the wait.

Cost: while any member of the group is offline or silent, an exclusion commits 4 s after its accusations. That took 100 ms or less. The lab's exclusion-delay targets of 1 s are missed in scenarios with lost members,
and are left as they are. A request that the case holds can wait its whole second.

Tests: `exclusion_waits_three_seconds_for_a_distant_or_disconnected_holder_of_another_header` and `accused_joins_no_attempt_of_its_group_until_its_case_is_closed_or_overdue`.

An independent model's check of this change found two gaps:

- A single gateway that was paused for 5 s fired the timer before it read the objections in its sockets. The wait now runs as eight consecutive timers, so a pause uses up one. Test: `leader_that_was_paused_reads_the_objections_before_it_excludes`.
- Coordinators of 0.2.0 do not omit the accused. Behind upgraded gateways, and with five members offline, a cheater spoiled six attempts before its exclusion. This is not fixed, and ends with the coordinators' upgrade. The leader cannot
  tell the releases apart, so it would have to hold the group's requests for the whole wait, also where an honest set could sign them.
