# Share verifications could pass 10,000 a second in large groups

**Found by** an independent check, by reading.

**Symptom and cause.** The leader sent 250 cases a second whatever the group's size, and each member verifies each case: 16,000 a second for 64 members. Each coordinator added up to 600, so twelve added 7,200.
The same constant made groups of four wait for no reason: 12,000 exclusions took 48 s at 1,000 verifications a second.

**Fix.** `verification_budget.rs` divides one budget among the roles, in verifications. A case costs its group's size, and the coordinators divide their part by their number.
A signer keeps the same pace by itself, since members that end a backlog together would otherwise exceed it. The leader also scanned all open cases at each exclusion, and a coordinator all holds at each attempt. Both are now ranges of an index.

**Cost.** Groups of 64 get 58 cases a second. Each of 12 coordinators checks 200 equations a second in place of 600. Bundles that a signer fetches without having seen their case are not paced, so that its start is not delayed.

**Tests.** `cases_of_groups_of_64_cost_their_members_under_5000_verifications_in_a_second`, `all_coordinators_together_stay_within_one_budget`, and `round_does_not_wait_for_a_backlog_of_small_cases_and_each_share_is_verified_once`.
