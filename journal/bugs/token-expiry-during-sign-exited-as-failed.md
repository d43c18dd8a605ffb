# A token that expired during `sign` gave exit status 1

**Found by** an independent check. A job's token signed the first lines of a list and then expired. The manual promises status 4, and the command exited with 1.

**Cause.** A 401 counted as a timeout only for a request that might already be stored. Every later line was `failed`, which takes precedence. Issued tokens with an expiry had the same bug.

**Fix.** `classify_error` reports `timed_out` if the token expired after the run began.

| option | result |
| --- | --- |
| Every expired token gives 4 | A loop that reruns after status 4 would never end with GitLab's one token. |
| 4 once a call of the run has succeeded | With a pinned key, no call precedes the hashing of large files, during which the token can expire. |
| Compare the gateway's "expired N s ago" with the run's duration | Chosen. It needs no agreement of clocks, and gateways of 0.4.0 send it. It reads `detail`, so the tests use a real gateway for both kinds of token. |

A token that expires only by the cluster's running time has no such age, and still gives 1, as a revoked one does. The fix costs nothing.

**Tests.** `id_token_that_expires_during_a_run_exits_as_timed_out` and `issued_token_that_expires_during_a_run_exits_as_timed_out`.
