# A restore lost enrollments

**Found by** an independent model's check of recovery.

**Symptom.** After a restore, a group that had enrolled after the backup got `group_not_ready` until all its members enrolled again, and its bundles
were `unchecked`. With the cluster down, `manifest build` could not build any edition.

**Cause.** Online, members enroll after the edition is built, so until the next edition only the gateways' store held their enrollments.

**Fix.** `manifest enroll --online` keeps the upload beside the key. The signer sends it on each new link to a gateway, which checks it as an upload
and commits it if it is missing. A build without `--online` needs enrollments only for the groups that it adds.

**Rejected.** Letting the signer sign an enrollment from its approvals: an operator can approve a group's terms without joining it.

**Limits.** Each signer returns only its own, so the group waits while one member's signer is down. One made with 0.2.0 was not kept.
The two `known_issue_restored_group_*` tests show this. Signing without an enrollment would make evidence against that member uncheckable. The other members would have
to store it before the group starts, which needs a new exchange on every signer's link; that was not built.

**Cost.** Link version 3, since a 0.2.0 gateway closes a link at an unknown message. Each new link carries 32 bytes a group, and costs one signature check.

**Tests.** `signers_return_the_enrollments_that_a_restore_has_lost`, `edition_that_adds_no_group_is_built_without_the_gateways_enrollments`.
