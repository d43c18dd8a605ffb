# A sweep omitted a gateway that had joined

**Found by** an independent model's check of the fix for [a restart during a re-key](restart-during-a-rekey.md). No release had the bug.

**Symptom.** Signed requests got 404 in two cases.

1. Two of five gateways were rolled back, with their manifests, to an earlier re-key of one of three. They passed the gate alone and acknowledged other requests.
2. After a re-key, one disk was rolled back, one gateway lagged and the new one was down. `declare-lost` for the old name succeeded without it.

**Cause.** The rule G8 let a sweep omit a silent, listed gateway that the highest log had not added, if the stale disks could not be a quorum. It took their number
from the gateway's own list, which may be rolled back too, and it did not subtract the voters that were declared lost. The model had one change, one stale disk, and no run with both G8 and a declaration.

**Fix.** G8 is removed, so a sweep needs every listed gateway again.

**Rejected.** Counting the declared voters, which covers only the second case. Waiting for a notice, which a partition outlasts: the pair of the first case has the same files
and receives the same messages as two voters that restart during the re-key.

**Cost.** The outage of a restart during a re-key is back.

**Tests.** `two_of_five_replicas_that_are_rolled_back_into_a_rekey_wait_for_the_new_key` and `declaration_of_a_replaced_key_needs_its_successor` in `crates/replication/tests/operations/membership.rs`.
