# A node whose program was replaced could not execute itself again

**Found by** an independent model's reading of the code, and reproduced by the test.

**Symptom.** After a restored memory snapshot, a signer whose file had been replaced or deleted exited with `cannot restart`. It sent nothing.

**Cause.** It executed the path that `/proc/self/exe` links to, which then ends in `(deleted)`.

**Fix.** It executes `/proc/self/exe` itself, with its original arguments. `ps` then shows the short name `exe`.

**Tests.** `restarts_after_a_restore_although_its_file_was_deleted`. `withholds_a_share_that_was_computed_just_before_a_restore` covers the check of the
counter before each send, which no test had needed.
