# Coordinators with broken links withheld the permit of the working one

**Found by** an independent check. It came with the [count of attempts](../decisions/counting-attempts.md) and was never released.

**Symptom.** A firewall dropped the packets between two members of 3-of-4 groups and five of six coordinators. Of 200 requests, 4 to 6 waited 5 to 15 s, and up to 5 were refused for a deadline of 3 s. Release 0.4.0 signed all within 1.6 s.

**Cause.** The cut coordinators truthfully reported unanswered packages, which used up the members' attempts. The working one was denied a permit and sent `Blocked`, which counted as its failure for the deadline.
Permits beyond the count went to whichever coordinator asked first, and each restarted the backoff of all others, so lying coordinators could have taken every one.

**Fix.** A report names the members that are silent at its sender, and those that it has heard since its denial. A claim about a member that is silent there and responsive at the waiting coordinator counts like that of a failed coordinator.
A deadline waits while only claims keep a coordinator from a set of responsive members, and for that attempt. Each coordinator's backoff runs by itself, and the longest wait goes first. The slowest of the 200 requests then took 1.7 s.

| rejected option | reason |
| --- | --- |
| A coordinator leaves silent members out of its counts. | A paused cheater is silent everywhere, so each coordinator would add an attempt. Only the leader knows of all convictions. |
| A member is silent if it has sent nothing since a missed deadline. | So is a slow cheater that nobody has pinged: 11 of 1,500 seeds of `simulate --needed-cheater` had a fourth attempt. It must also have ignored a ping. |
| A denied coordinator's `Blocked` never counts for the deadline. | Each refusal for paused members would take 5 s for each coordinator. |

**Cost.** A cheater without a recent case that stops answering one coordinator altogether gains what closing that link would (K69).
If a needed member answers pings and no packages, the refusal comes up to 5 s later for each coordinator. A denial pings the group's quiet members.

**Tests.** `claim_counts_as_one_if_its_member_is_silent_there_and_responsive_elsewhere`, `report_after_a_denial_tells_silent_from_responsive_members`, `deadline_waits_for_a_coordinator_that_only_claims_have_stopped`, `permit_beyond_the_count_restarts_no_backoff_of_another_coordinator`.
