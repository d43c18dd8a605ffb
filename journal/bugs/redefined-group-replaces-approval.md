# Approving a draft withdrew a running group's terms

**Found by** an independent model's check of setup and upgrades.

**Symptom.** After `manifest approve --manifest DRAFT`, where the draft renamed an organization, the signer declined all of that group's requests.

**Cause.** The approvals hold one descriptor for each group key, and the draft's replaced the running one. `manifest enroll` did the same.

**Fix.** `approve --manifest` leaves such a group out and says so. `enroll` fails, since it would also sign the second descriptor.

**Cost.** To enroll in a corrected draft of a group that never ran, a member first deletes the group's entry from its approvals.

**Test.** `edition_that_redefines_a_group_does_not_replace_its_approval`.
