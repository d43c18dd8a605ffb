# Publishing the old settings did not undo `max_payload_bytes`

**Found by** an independent model's check of upgrades.

**Symptom.** After an edition with `max_payload_bytes = 8192`, a plan without the setting kept 8192, and a request of 20 kB got 413.

**Cause.** `manifest build` took the previous edition's limit as what each member supports, and ignored the members' public shares.

**Fix.** The public shares, from files or uploads, take precedence. Without them, a previous limit that is not that of a release makes the
build fail and ask for the setting or the files.

**Cost.** That failure is new. A gateway deletes a signer's shares of published groups at its next upload, so online builds can meet it too.

**A regression.** A later model's check found that one member's upload could then lower a published group's limit, or fail every online build. An upload
now counts for a published group only if it states 8 MiB (`upload_of_one_member_changes_no_published_payload_limit`).

**Open.** Without the public shares, a previous setting of exactly 1 MiB or 8 MiB cannot be distinguished from the default, and is kept.
A manifest would need a further field, which 0.2.0 rejects. `known_issue_build_without_public_shares_keeps_a_removed_payload_limit` shows it.

**Test.** `removing_the_payload_limit_from_the_plan_restores_the_default`.
