# Setup commands waited for a running signer

**Found by** an independent model's check of the signer's fixes, before their release.

**Symptom.** `keys import` and `manifest enroll` hung without output if one of their files was in the `data_dir` of a running signer.

**Cause.** They locked the file's directory, and a node holds the same lock for its lifetime.

**Fix.** They lock `.frostproof.lock` in that directory.

**Cost.** The empty file stays.

**Test.** `setup_commands_do_not_wait_for_the_lock_of_a_data_directory`.
