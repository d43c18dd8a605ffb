# A cancelled dispatch lets a known cheater spoil further attempts

**Found by** an independent model's check of blame, as a gap in [the omission of known cheaters](attempts-across-coordinators.md). It is open.

**Symptom.** One cheater was needed in 3,000 groups, with one coordinator and default settings. It spoiled up to 15 attempts of one request, where three are promised.
The maximum was 9 with 2,000 groups, 4 with 1,000 and 2 with 100. Every exclusion completed.

**Cause.** A known cheater is omitted while its share of a failed attempt awaits its check, but `suspected_mask` is computed from the attempts of the request's serial.
The omission makes the coordinator report `Blocked`. The leader parks at most a quarter of the credit, 512 requests, and cancels the other dispatches.
`Requests::cancel` forgets a small request, so its next dispatch gets a new serial without attempts, and selects the cheater again. Each such attempt adds a check to the backlog.
With `scheduling.max_pending_requests = 40000` the maximum was 2.

**Proposed fix, not tried.** Count the unchecked shares of failed attempts by group and member, as `reported_members` does for reports, so that the omission outlasts a cancellation.
Every path that checks, skips or discards a share must decrement that count and wake the group's requests. A missed one would omit a member indefinitely, which is worse than the spoiled attempts.

**Test.** `known_issue_cancellation_readmits_a_known_cheater_whose_share_awaits_a_check`.
