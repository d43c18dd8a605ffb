# Publishing failed when a cluster grew from one gateway

**Found by** an independent model's check of recovery.

**Symptom.** `manifest publish` retried until its timeout and exited with 1, although the edition was in force.

**Cause.** It waited for a majority of the new list, and the procedure starts added gateways afterwards.

**Fix.** A majority of the current voters suffices too. There is no cost.

**Test.** `publication_waits_for_voters_but_not_for_added_gateways` in `crates/api/src/routes/manifest.rs`.
