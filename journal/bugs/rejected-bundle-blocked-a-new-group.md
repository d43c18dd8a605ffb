# A rejected bundle blocked a member's new groups after a restore

**Problem.** An independent check let a signer reject a bundle of a group that it did not know yet, and restored a backup without that bundle. After its next reload, the signer declined its new groups as not ready, for 71 minutes by the retry delays.

**Cause.** A reload fetches each rejected bundle again, and new groups wait for those fetches. A leader does not answer for an id that it lacks.

**Fix.** The signer remembers only rejected bundles that the present leader has: each listing drops the others, and so does a bundle of an earlier leader that is checked after the listing. A leader that commits it later sends it anyway.

**Test.** `rejected_bundle_that_a_restored_leader_lacks_blocks_no_new_group`.
