# A signable request waited behind another format's backlog

**Found by** an independent model's check of the core.

**Symptom.** Beside 1,000 requests in an unapproved format, a request that had failed once in a 5 s outage stayed suspended, and was refused at its deadline.

**Cause.** Probes were drawn from all suspended requests, and the other format's failures satisfied the condition for the refusal.

**Fix.** Each pair of a requester and a format gets an equal part of the probes. A refusal at the deadline needs a failure of the request's own pair since then.

**Test.** `request_that_failed_in_an_outage_resumes_beside_a_backlog_of_an_unapproved_format`.
