# A restore that was killed between its renames left no log

**Found by** an independent model's check of the operator's procedures.

**Symptom.** A single gateway then neither started ("the applied state has no log") nor took a second restore.

**Cause.** `state` and `log` are renamed into `data_dir` one after the other, and a start removed the staging directory with the log.

**Fix.** The finished log is first renamed to `restored-log` within the staging directory. A start that finds it, and `state` without `log`, does the last rename.

An I/O error at that step made the command itself remove `restored-log`, as a reader of this fix noticed. It now keeps the directory, and its error says to start the gateway.

**Rejected.** Undoing the first rename would delete a `state` on indirect evidence.

**Cost.** The admin token was not printed, so the operator runs `recover-token`.

**Tests.** `start_completes_a_restore_that_was_killed_between_its_renames`, `start_completes_a_restore_whose_last_rename_failed`.
