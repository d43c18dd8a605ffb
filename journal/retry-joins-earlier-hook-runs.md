# A retry was refused by the hook runs of an earlier request

**Found by** an independent model's check of slow denials. 0.2.0 has it too.

**Symptom.** Member i's hook reads its verdict, and prints it after 10 + i seconds. A request is refused after 15 s, and the verdict changes to `allow`. The same statement under a new key was then
refused as `policy_declined` after 5 s.

**Cause.** A signer joins a round to the running query of its statement and requester, whatever the request. The leader compared the request's acceptance with the hook's end.

**Fix.** The leader compares it with the hook's start. A denial that does not count fails the dispatch, and the next one starts a new run.

**Rejected.** Joining only rounds with the same request id: an id can return after its retention, and each request of one statement would take a process.

**Cost.** A request that joins an earlier run which denies it waits for one more run.

**Open.** A signer of 0.2.0 or earlier does not tell when its hook ran, so its reported decline still counts (`known_issue_coordinator_replays_declines_of_an_earlier_release`).

**Test.** `denial_counts_only_if_its_hook_started_after_the_acceptance`.
