# A replaced key's request was authorized again only if its group accepted the leader

**Found by** an independent model's check of the recovery procedures.

**Symptom.** After a re-key, a pending request stayed pending if its group did not list the leader, and was refused for good if the members' policies omitted the leader.

**Cause.** Only the leader can authorize a request again, with its own key.

**Fix.** If the group does not list that key, or members decline it, the leader hands over to the next gateway that the group lists, and refuses nothing for that decline.
It first leads for 10 s, so that deadlines are still enforced.

**Cost.** While the members accept no gateway's key for such a request, the leadership rotates every 10 to 32 s until the request ends.

**Tests.** `leader_that_the_group_does_not_list_asks_for_a_gateway_that_it_lists` and `policy_that_omits_the_leader_refuses_no_request_of_a_replaced_key`.
