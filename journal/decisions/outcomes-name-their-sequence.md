# Outcomes name their request's sequence

**Problem.** `Finish` named its request by id, which is derived from the idempotency key, and retention frees the key of a signed request.
A proposal outlives its leader: the replica forwards it to the next one. So a delayed result could finish a later request with the same key and another statement.
The gateways then answered `signed`, with a signature that does not verify, and that outcome was final.

With a period of 1 s and three gateways, a partition of the leader for 2 s did this to 20 of 20 reused keys, and a pause of the leader to 703 of 1,000. New keys were not affected.
A period of days needs a leader that is suspended for days. The dispatcher already guarded its own verifications against a reused id, but not the log.

| option | verdict |
| --- | --- |
| A minimum period | A pause has no upper bound. |
| Never forward a leader's proposals | They share batches with the API's, and a cancellation from any gateway has the same defect. |
| Ignore an outcome that is dated before the acceptance | That trusts two wall clocks. |
| `FinishAt`, with the sequence | Chosen, from command version 4. It adds 8 bytes to each result, and no read. |

The sequence comes from the dispatcher's own record, since a resumed gateway's store may already hold the later request.

`RefusePending` had the same defect within one batch: it could date the later request's refusal by the earlier one's acceptance, so replicas with different batches stored different times.

**Tests.** `delayed_result_does_not_finish_a_later_request_with_the_same_id` and `state_does_not_depend_on_the_batches`.
