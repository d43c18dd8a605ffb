# An interrupted cleanup left a staging directory for ever

**Found by** an independent model's check of the operator's procedures.

**Symptom.** After `backup` was killed while it removed its staging directory, 67 MB of payloads stayed through all later backups.

**Cause.** The lock file could be removed first, and a directory without one counts as being created.

**Fix.** The lock file is removed last.

**Test.** `directory_keeps_its_lock_file_until_it_is_empty`.
