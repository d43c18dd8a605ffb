# Stuck groups made healthy groups get 429

**Found by** an independent model's check of the known issues.

**How it showed.** 88 groups whose members were down, or 34 with payloads of 8 MiB, filled the cluster's admission limits.

**Cause.** Each lightly loaded group could take part of the reserved half, whether or not it could sign, and whatever the size of its new request.

**Fix.** A group that the leader reports as lacking members stays in the lower half. That report can be late, so two further rules need none: a request that takes its group past 1/64 of its
limits leaves a quarter free, and each group has a share of the last eighth that no other can take.

**Rejected.** Keeping all large requests in the lower half would let two stuck groups block every payload of over 2 MiB.

**What remains.** Pending payloads are in memory, so 8 MiB cannot be reserved for each of 4,000 groups. The share is one request and 16 KiB.
No admission rule removes this: until the leader reports them, a stuck group and a healthy one look the same, so whatever admits the healthy group's 1 MiB admits that of 512 stuck groups first.
With requests of 1 MiB it takes about 100 groups that are connected but stop signing within the seconds before the report; offline members are in the next report, without a timeout.
The other way is to refuse acknowledged requests of stalled groups to make room. That was not built: it turns a 429, which stores nothing and can be repeated, into a final refusal of a request that a short outage would only have delayed.
`known_issue_k16_unreported_stuck_groups_block_a_large_request` shows the limit.

**Cost.** With 4,000 groups, a wave in few of them gets 429 from 28,000 pending requests in place of 32,000.

**Tests.** `groups_that_cannot_sign_leave_half_of_the_bytes_to_other_groups`, `stuck_groups_leave_capacity_for_other_groups`, `thousands_of_stuck_groups_leave_bytes_for_a_smaller_request`.
