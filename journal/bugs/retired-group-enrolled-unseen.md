# `manifest enroll` accepted a retired group unseen

**Found by** an independent model's check of setup and upgrades.

**Symptom.** A member declined a group, and the registry retired it. The member's next enrollment accepted it with no prompt and no share.
The registry then revived the group.

**Cause.** A retired group needed no share, and had no terms, so the prompt left it out.

**Fix.** Each group that enters an enrollment without an approval is shown and confirmed. A retired group without a share enters only if the
operator approved it, or an earlier enrollment under its key has it: the one at `--output`, or the one in a whole manifest.

**Rejected.** Omitting all retired groups: an enrollment must contain its predecessor, so their members could never enroll again.

**Test.** `retired_group_is_accepted_only_with_a_share_and_consent_or_again`.
