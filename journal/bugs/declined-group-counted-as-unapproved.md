# A declined group counted as waiting for approval

**Found by** an independent model's check of the members' commands.

**Symptom.** After `enroll --skip-group`, `frostproof_signer_unapproved_groups` stayed above 0 and hid real approvals, and each reload asked for a `manifest approve` that had nothing to approve.

**Cause.** Only the setup commands read `node.decisions.json`.

**Fix.** The signer reads and watches that file, for the gauge and the warning only. If it is unreadable, every unapproved group counts.

**Cost.** A change of that file causes a reload.

**Test.** `skipped_group_does_not_count_as_unapproved`.
