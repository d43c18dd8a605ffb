# Repeated rounds of denied requests filled their group's hook processes

**Found by** an independent model's check of the signer.

**Symptom.** Member i's hook took 10 + i seconds to deny, and allowed at once. A minute after 40 such requests, another request of the group waited 64 s. For 20 requests, one member ran its hook 93 times.

**Cause.** A round joined the running query of its statement only when a process was free. So hedges and probes queued, and each later took a run of its own, long after the refusal.

**Fix.** A round joins at its arrival, and a new query takes all queued rounds of its statement. On real processes, once each with a debug build on a busy machine:

| | before | after |
| --- | --- | --- |
| An allowed request, a minute after 20 denied ones | 25 s | 0.1 s |
| The same after 40 | 64 s | 0.2 s |
| All 40 are refused after | 177 s | 73 s |

**Cost.** Each start of a hook scans its group's queued rounds.

**Open.** A request still waits while slow queries of distinct statements hold all of its group's processes, 11 by default (`known_issue_k7_slow_hook_queries_delay_another_statement_of_their_group`).
A signer cannot tell which query will be slow. Preempting within a group would kill reviews that end in `allow`, and a large release would preempt itself.

**Test.** `repeated_rounds_share_one_hook_query_while_no_process_is_free`.
