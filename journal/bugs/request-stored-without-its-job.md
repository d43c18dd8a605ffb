# A request was stored without its job

**Found by** an independent check of unreleased code, by reading.

**Problem.** Of consecutive commands of one job in a proposal, only the first carried the job. If that one had expired or its token was revoked, a later one stored its request without the ID token that members need for its authorization.

**Cause.** Commands of different calls have different conditions, and the omission compared only the jobs.

**Fix.** A command omits the job only after one with the same job, expiry and token.

**Cost.** Until the job is stored, a proposal may hold its ID token once for each call.

**Test.** `job_is_stored_although_its_first_command_has_no_effect`.
