# `restore` refused a directory for a record that it replaces

**Found by** an independent model's check of the operator's procedures.

**Symptom.** With one flipped bit in `log/key`, a gateway did not start, and `restore --accept-data-loss` refused its directory.

**Cause.** The restore opened all the boot gate's records, and only then replaced them.

**Fix.** It deletes them from its copy unread. Only `log/gate` is read first, since it says whether the log is complete: if it is damaged, `--accept-data-loss` is needed, and the log is still applied.

**Test.** `restore_needs_no_damaged_record_but_that_of_the_boot_gate`.
