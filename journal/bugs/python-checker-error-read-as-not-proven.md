# An error of the Python checker read as `not_proven`

**Found by** an independent model's test of the clients.

**Symptom.** For a proven bundle, `frostproof-check-py` exited with 1 under a memory limit, on a full disk or with a closed pipe.

**Cause.** Python exits with 1 for any exception, and reading a manifest allocated its whole size limit.

**Fix.** An exception gives exit status 2, and a closed pipe keeps the verdict. Files are read in blocks.

**Cost.** None.

**Test.** `test_unwritable_output_is_not_reported_as_not_proven` and `test_small_manifest_needs_little_memory` failed before the fix.
