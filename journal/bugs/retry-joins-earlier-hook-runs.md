# A retry was refused by the hook runs of an earlier request

**Found by** an independent model's check of slow denials. 0.2.0 has it too.

**Symptom.** Member i's hook reads its verdict, and prints it after 10 + i seconds. A request is refused after 15 s, and the verdict changes to `allow`. The same statement under a new key was then
refused as `policy_declined` after 5 s.

**Cause.** A signer joins a round to the running query of its statement and requester, whatever the request. The leader compared the request's acceptance with the hook's end.

**Fix.** The leader compares it with the hook's start. A denial that does not count ends the dispatch, and the next one starts a new run.

An independent model's check of the fix found two defects:

- The leader dated the start from the answer's arrival, so with a round trip of 1 s a run that began 0.2 s too early still refused the request. The query now carries its send time, which the answer repeats.
  The confirmation's own time would not do, since an answer may belong to an earlier query.
- Each such dispatch was a failure of the group. Ten repetitions a second of a statement that took 4 s to deny opened the circuit, and allowed requests waited 36 s in the median and up to 49 s.
  A dispatch of the first 5 s is now repeated with no failure: 1.9 s and 10 s, against 1.7 s and 12 s before the first fix. Later ones still fail, or a coordinator could replay old declines without end.

**Rejected.** Joining only rounds with the same request id: an id can return after its retention, and each request of one statement would take a process.

**Cost.** A request that joins an earlier run which denies it waits for one more run. So does one whose round reaches the members sooner than a query from the leader would. Both messages of link version 3 grew by 8 bytes.

**Open.** A signer of 0.2.0 or earlier does not tell when its hook ran, so its reported decline still counts (`known_issue_coordinator_replays_declines_of_an_earlier_release`).
Many requests of one statement still wait for further runs. With six hooks of 2.5 to 4.9 s, 30 requests a second apart waited up to 82 s on real processes, and two requests 12 s
(`known_issue_k8_requests_of_one_statement_wait_for_further_hook_runs`). With six hooks of 5 s each, the 30 waited up to 10 s.

**Tests.** `denial_counts_only_if_its_hook_started_after_the_acceptance`, `transit_time_of_an_answer_validates_no_earlier_hook_run`,
`denials_of_earlier_hook_runs_repeat_a_dispatch_without_a_failure_for_a_limited_time`.
