# Slow hooks never got a request refused

**Found by** an independent model's check of the signer. Release 0.2.0 is not affected.

**Symptom.** The members' hooks needed 10 to 24 s to deny a request. It stayed pending while the hooks ran again without end, and 20 such requests delayed the group's others by over 40 s.

**Cause.** Since [the fix of withdrawn declines](stale-policy-declines.md), a coordinator asks again for each decline that is over a second old. That took another run of the hook. Meanwhile the
dispatch ended, and the coordinator dropped what it had collected.

**Fix.** A signer tells the leader when its hook has taken 5 s or more to deny, and the leader asks all members for their declines, with no coordinator involved.
A denial stays valid for as long as its hook ran, plus 5 s: a repetition could not give a newer verdict.

| rejected | why |
| --- | --- |
| Drop the coordinator's age limit | A fast hook's denial would count after its verdict has changed, and a backlog's dispatches would still end before the denials. |
| The signer answers rounds from its last denial | A hook's new verdict would take effect late, and a backlog's probes come too rarely to find the denial. |

**Cost.** One message of link version 3, and one query to each member for each slow denial. A member can cause one round of queries in 5 s for each request with a failed dispatch.
A hook whose verdict changes within its own duration plus 5 s of a denial can still contribute to a refusal, unless the signer is reloaded.

**Open.** Signers of 0.2.0 and earlier send no such message, so their slow denials may leave a request pending until they are upgraded or its deadline passes
(`known_issue_coordinator_reports_no_denials_of_slow_hooks`).

**Tests.** `slow_denials_refuse_a_request_without_a_report_while_they_are_valid`, `member_causes_queries_only_after_a_failed_dispatch_and_at_a_limited_rate` and `notifies_the_leader_only_of_a_slow_denial`.
On real processes the request is refused after 15 s and six runs of a hook, as in 0.2.0.
