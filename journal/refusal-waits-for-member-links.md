# A policy refusal waits while no gateway reaches the members

**Found by** a rehearsal of the fault check. It is a cost of [confirming declines](stale-policy-declines.md), and open.

**Symptom.** All gateways were cut off from the signers for 7 s, while the coordinators reached both. A request that its members decline was refused after 6.3 s, when the partition ended. The check's limit is 3 s.
It was the only violation in 104,567 calls. The check fails whenever its client submits such a request early in that partition.

**Cause.** The leader confirms reported declines over its own links to the members.

**Not yet tried.** A coordinator relays the leader's query, and the members sign their answers, which would then be as fresh as direct ones.

**Test.** `known_issue_policy_refusal_waits_while_the_leader_reaches_no_member`.
