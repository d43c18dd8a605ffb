# A rejected `--skip-group` blocked later enrollments

**Found by** an independent model's check of an earlier fix, which caused it. No release has the bug.

**Symptom.** `enroll --online --skip-group` of a joined group failed, and so did each later `enroll`, so no new group could start.

**Cause.** The refusal was recorded before the gateway rejected the enrollment that omitted the group.

**Fix.** `enroll` refuses to skip a group that the manifest's enrollment or the last uploaded one has. Release 0.2.0 kept no copy of an upload, so the refusal
of any other group that was approved or enrolled in is recorded only after the command succeeds. That of a new group is still recorded first.

**Cost.** None.

**Test.** `rejected_skip_blocks_no_later_enrollment`.
