# A cancelled dispatch let a known cheater spoil further attempts

**Found by** an independent model's check of blame, as a gap in [the omission of known cheaters](attempts-across-coordinators.md).

**Symptom.** One cheater was needed in 3,000 groups, with one coordinator and default settings. It spoiled up to 15 attempts of one request, where three are promised.
The maximum was 9 with 2,000 groups, 4 with 1,000 and 2 with 100. Every exclusion completed.

**Cause.** A known cheater is omitted while its share of a failed attempt awaits its check, but `suspected_mask` was computed from the attempts of the request's serial.
The omission makes the coordinator report `Blocked`. The leader parks at most a quarter of the credit, 512 requests, and cancels the other dispatches.
`Requests::cancel` forgets a small request, so its next dispatch got a new serial without attempts, and selected the cheater again. Each such attempt added a check to the backlog.

**Fix.** Attempts are also indexed by request id. A failed one counts for each later dispatch, also towards the limit of three unverified shares. One that is still running omits its known cheaters.
The masks are still derived from the retained attempts, so the omission ends with the check. `Attempts::remove` asserts that the index loses each attempt.

**Rejected.** Counting only failed attempts left 354 excess attempts in the test, which were in flight at the cancellation.
A count of unchecked shares by group and member: one missed decrement would omit a member indefinitely. Keeping small cancelled requests: it misses an attempt that fails after the cancellation.

**Cost.** A cancelled request that needs the cheater waits for its check, as any other does.

**Test.** `cancellation_readmits_no_known_cheater_whose_share_awaits_a_check`.
