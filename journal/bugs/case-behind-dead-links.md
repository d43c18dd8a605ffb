# A leader that was cut off from the signers held its cases

**Found by** reading, while [the failover](../decisions/gateway-failover.md) was tested.

**Symptom.** The leader reached the coordinators and opened a case, which no member received. The exclusion waited 35 s, or 80 s behind a proxy.

**Cause.** A handover needs a member that the leader lacks and a follower reaches, and the leader lacked none until its dead links had timed out.

**Fix.** When a case is overdue, the leader pings each member that has not answered. One that then sends nothing for 4 s counts as offline, until its next message. The followers ping it, and the usual handover follows.

| other option | verdict |
| --- | --- |
| Close the link | It would restart a large transfer on a slow link, possibly each time. |
| Count a missing answer alone | A member that is still receiving a large case would cause a handover. |
| Watch TCP's acknowledged bytes | A proxy acknowledges what it has only buffered. |

**Cost.** `/v1/status` lists such a member as offline, also if it is only paused. A case of over 16 KiB [still waits for the timeouts](ping-behind-a-large-case.md).

**Tests.** `dead_link_that_is_still_open_causes_a_handover_after_five_seconds` and `cheater_is_excluded_while_the_leader_is_cut_off_from_the_signers`.
