# Hung hook queries that two coordinators shared were not preempted

**Found by** an independent model's check of hook preemption. 0.2.0 has the same delay.

**Symptom.** With two coordinators and `timeout_ms = 60000`, hooks hang for six requests each in two groups, and 12 s later for one each in four more. A seventh group's request waited 42 s, against 12 s with one coordinator.

**Cause.** A query that another coordinator's round had joined was exempt from [preemption](hook-slots-of-one-group.md), and hedges do that to every hung query.

**Fix.** A joined coordinator protects a query only while it has started or joined at most an equal share of the running ones.

| rejected | why |
| --- | --- |
| No exemption | A malicious coordinator could start the query that an honest one needs, and preempt it again and again. |
| Give the last free slot to a coordinator that runs four or more | One more hung group would take it. It is the reserve of a coordinator that runs few, and one that replays could gain slots from another. |

**Cost.** A slow review that several coordinators wait for can be killed and repeated, like any other.

**Test.** `shared_hook_query_is_preempted_unless_it_is_within_the_share_of_a_joined_coordinator`.
