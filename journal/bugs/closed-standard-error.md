# Client commands aborted when standard error was closed

**Found by** an independent model's check of the clients.

**Symptom.** `sign ... 2>&1 | head -1` ended with SIGABRT after writing all signatures.

**Cause.** `eprintln!` panics on a write error.

**Fix.** The client commands, and the last error message of every command, ignore that error. It costs nothing.

**Test.** `closed_standard_error_does_not_change_the_exit_status` failed before the fix.
