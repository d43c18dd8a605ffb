# The store could report a state as durable after a failed fsync

**Found by** an independent model's reading of fjall 3.1.14. It was not shown on a running gateway.

**Cause.** fjall's workers fsync the journal too, through the same descriptor, and Linux reports a lost write only once. `Database::persist` looks for
an earlier failure before it waits for the journal's lock. A call that waited behind the failing fsync therefore succeeded, and the log could be purged on its word.

**Fix.** `Engine::persist` looks for a failure again after its fsync, and its callers take turns.

**What remains.** A worker releases the lock just before it records its failure. If it is suspended between the two for the whole of the next fsync, that call still succeeds.
The store's writer reports the failure within about a second and the gateway exits, but a purge may come first. That gateway's state is then behind its log, which
only peers can repair. Closing the window needs a change in fjall, or a second descriptor for each journal file, opened before fjall writes to it.

**Tests.** `persist_fails_if_a_worker_fails_during_the_call` lets a worker fail in writing a table, which it records in the same way.
`known_issue_persist_misses_the_failure_of_a_suspended_worker` suspends that worker before it records the failure. Neither test makes an fsync itself fail.
