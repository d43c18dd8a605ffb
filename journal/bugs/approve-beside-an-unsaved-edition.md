# `manifest approve` read an earlier edition than the signer ran

**Found by** an independent model's check of the signer's fixes, before their release.

**Symptom.** With a full `data_dir`, `approve` withdrew nothing and exited with 0, so the registry could list the removed term again. SIGHUP was refused,
and with it a narrower policy.

**Cause.** A signer applies an edition that it cannot save. The command and the reload both read the files.

**Fix.** Meanwhile the signer locks its key file, and `approve` fails on that lock. The removed term is not in force, and installing the edition by hand
ends the lock. A reload uses the edition in memory, and applies one that was installed by hand even if it cannot be recorded.

**Rejected.** A marker file, which a read-only disk refuses.

**Cost.** None while the disk works.

**Tests.** `approve_fails_while_the_edition_in_force_is_in_no_file`, `unwritable_data_directory_blocks_no_reload`.
