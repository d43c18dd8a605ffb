# A cheater that thousands of groups needed spoiled up to nine attempts of a request

**Found by** an independent check. It was the known issue K1, and the third failure of this promise at scale.

**Symptom.** Groups of 3 of 4 had one retired member and one cheater, and got one request each, with four coordinators. With 4,000 groups, 28% of the requests lost four to six attempts. With 12,000, 66% lost up to nine, and the last exclusion took 49 s.

**Cause.** Each coordinator counted alone, and the leader held a request only once it had judged a proof. The first coordinator reported `Blocked` at once while its proof was queued, so every other one selected the cheater again.
A fallback attempt ignored even the local count, and so did an attempt of a cancelled dispatch.

**Fix.** The leader [keeps the count](../decisions/counting-attempts.md) for each request, and every attempt of a request that was dispatched twice needs its permit.

**Tests.** `needed_cheater_spoils_at_most_three_attempts_of_a_request` in the simulator, `crates/gateway/tests/state_machine/permits.rs`, and in the coordinator `needed_cheater_joins_no_attempt_without_a_permit` and `cheater_that_delays_its_shares_spoils_at_most_three_attempts`.
