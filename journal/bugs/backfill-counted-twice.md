# Backfill counted twice, and got 429 below its limit (K37)

**Found by** an independent check.

**How it showed.** A batch of exactly `max_pending_backfill_requests_per_group` requests for a group that lacked members sometimes had items with 429.

**Cause.** From its apply to the end of its proposal, a request counts both in the store and as uncommitted. Only live requests were corrected for that, because backfill can wait.
It does not wait if its group is stalled, or at its deadline.

**Fix.** `admit_request` takes `may_wait`, and corrects the count before every rejection that is final.

**Cost.** One entry in a hash table for each proposed backfill request.

**Tests.** `backfill_of_a_stalled_group_counts_once_before_its_proposal_ends` and `backfill_counts_once_at_its_deadline`.
