# One declined request changed the leader every 10 s

**Problem.** An independent check replaced a gateway whose request was pending, in a group whose members allow no gateway. The request was never refused, and each leader handed over after 10 s, for a day.

**Cause.** A leader whose substitute key was declined always assumed that another gateway's might be allowed. No leader knew which keys had been tried.

| where to remember the declined keys | verdict |
| --- | --- |
| A log command | Needs a raised command version, and would outlast a change of the policy. |
| Each gateway refuses when its turn comes again | A gateway that was down has then been skipped. |
| The members, which keep their recent declines by request and key | Chosen. `QueryDecline` already names the key, so released signers answer, and a new policy clears that memory. |

**Fix.** The confirmation of such a request also asks about each other gateway's key. The request is refused once all are declined, and the leader transfers only to a gateway that is not.
Two other causes of a transfer have no confirmation: members that decline the key as unknown, and groups that list disjoint gateways. So each transfer that leaves a request pending doubles that gateway's next wait, up to 640 s.

**Cost.** One more query for each member and other gateway, only for a replaced key's declined request.

**Tests.** `request_of_a_replaced_key_is_refused_once_every_gateway_is_declined`, `leader_asks_for_no_gateway_that_the_members_have_declined`, `transfers_that_finish_no_request_back_off`.
