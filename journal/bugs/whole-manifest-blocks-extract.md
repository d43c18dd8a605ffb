# A signer that once had the whole manifest could not start with its extract

**Found by** an independent model's check of setup and upgrades.

**Symptom.** The signer exited with "the entry was deleted" after `manifest enroll --online`, or after an upgrade from 0.1.0.

**Cause.** A start compared the extract with the record of the whole manifest. The record of 0.1.0 even holds the groups of all earlier editions.

**Fix.** A signer compares and records extracts, whichever form its file has. In an earlier release's record, it takes the groups of its
approvals or shares for its own. `enroll --online` no longer replaces a file of the same serial.

**Tests.** `starts_with_either_form_of_an_edition_but_not_without_its_own_group`, `starts_after_an_upgrade_without_the_groups_of_other_signers`.
