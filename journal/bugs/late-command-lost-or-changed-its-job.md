# A late command lacked its job, or returned it to a replaced rule

**Found by** an independent check, by reading. Two tests then showed it.

**How it showed.** A request whose job ended between its proposal and its commit was stored without a job, so no member could verify it, and it was never refused as `authorization_expired`.
A command from before an edition that replaced a publisher's rule stored the job under the earlier rule again. The job's later requests then had a requester that their group no longer listed.

**Cause.** A gateway omitted the job from a command if its own store had it. `WithJob` replaces any record of another rule, whichever is newer.

**Fix.** Each call's first command in a proposal carries the job. From command version 5, `UnlessRuleReplaced` lets a command change a job's rule only in the edition that chose it.
Version 4 has only `InEdition`, which fails any of a job's commands that an edition overtakes. That was too coarse to keep: a registry that adds groups all day would delay every CI job by a retry.

**Cost.** A job's ID token, of 1 to 8 kB, is in the log once for each call and proposal, and each of its requests takes 97 more bytes. Other requests are unchanged.

**Tests.** `job_that_ends_before_a_commit_leaves_no_request_without_a_job`, `late_command_does_not_return_a_job_to_its_replaced_rule`, `edition_that_keeps_a_jobs_rule_fails_none_of_its_submissions`.
