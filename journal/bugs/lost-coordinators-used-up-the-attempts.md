# Lost coordinators used up a request's attempts

**Found by** the `mass-restart` scenario on 60 machines, and by an independent check that killed three coordinators in turn. It came with the [count of attempts](../decisions/counting-attempts.md) and was never released.

**Symptom.** All coordinators were killed for 3 s. The 40 requests in flight got their next attempt 5.2 to 5.7 s after the kill, while 2,700 later ones were signed by 4.2 s. The added wait rose from 3,937 to 5,739 ms.

**Cause.** The links close one after another, so a request fails over to coordinators that are already dead. Each one's permit counted as an attempt of every member for 5 s, and three left no set.
The count also fell without effect when a claim's coordinator failed, since waiting coordinators were answered only after a report. That can delay the third dispatch after the loss of two coordinators by a backoff.

**Fix.** Each failed coordinator still counts as one attempt, but all together as two at most. A lost claim ends when its coordinator's handover on a new link names no attempt. A failure answers the waiting coordinators.
Claims about a convicted member still count in full.

**Cost.** From the third failed coordinator on, each can hide a spoiled attempt at once, where it could after 5 s (K69).

**Tests.** `any_number_of_lost_coordinators_leave_one_attempt`, `lost_claim_ends_with_the_handover_of_its_restarted_coordinator`, `waiting_coordinator_gets_its_permit_when_the_claimant_fails`.
