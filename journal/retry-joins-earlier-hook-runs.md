# A retry is refused by the hook runs of an earlier request

**Found by** an independent model's check of slow denials. 0.2.0 has it too. It is open, with no test yet.

**Symptom.** Member i's hook reads its verdict, and prints it after 10 + i seconds. A request is refused after 15 s, and the verdict changes to `allow`. The same statement under a new key is then
refused as `policy_declined` after 5 s.

**Cause.** `hook_queue.rs` joins a round to a running query by statement and requester. `dispatch/declines.rs` compares the acceptance with the hook's end, and not with its start, which the message carries.
