# A group that was reported as declined kept its approval

**Found by** an independent model's check of the operator's tools.

**Symptom.** A member that installs by hand accepted a group, and later ran `enroll --skip-group`. The command reported the group as declined, and the signer went on signing for it.

**Cause.** The command failed only for an enrollment that it knew to be uploaded or listed. An extract lists none, and only `--online` keeps a copy. It recorded the decision, which a signer does not read.

**Fix.** It fails for every group in the approvals or in the earlier output, and writes nothing. The message says how to stop signing, and how to undo an acceptance that was never sent.

**Rejected.** Withdrawing the approval: each later enrollment would omit a group that the registry has, and no edition could be built from it.

**Cost.** Undoing an acceptance that was never sent takes an edit of the approvals.

**Test.** `accepted_group_is_not_declined_while_its_approval_exists`. In `rejected_skip_blocks_no_later_enrollment`, the gateways reject the upload only once the approvals are deleted too. That decision stays until `--join-group`, which the output names.
