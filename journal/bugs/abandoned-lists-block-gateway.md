# Abandoned list calls blocked other tokens for minutes

**Found by** an independent model's check of the API.

**How it showed.** After 5 s of list calls whose client disconnected at once, another token's calls hung for 137 s.

**Cause.** All reads shared the runtime's blocking queue, which is first in, first out, and keeps the task of a call that has ended.

**Fix.** Point reads, lists and large calls each have a `JobQueue` with its own workers, which drops a job with its call. The last two serve tokens in turns.

**Tests.** `backlog_of_one_token_puts_one_job_ahead_of_another_token`, `dropped_call_frees_its_queued_job`.
