# An unsaved edition counted as loaded

**Found by** an independent model's check of full disks.

**Symptom.** All gateways were replaced, each after `manifest status` had reported that all nodes had the edition. A coordinator or signer with a full disk then restarted with an edition that listed only stopped gateways, and never reconnected.

**Cause.** A node reported the serial in its memory.

**Fix.** `Loaded` carries the last serial that survives a restart, so gateways of release 0.2.0 show it too. An edition that was installed by hand counts. A new message, `Unsaved`, gives the serial in memory to the check before a restore.

**Cost.** `manifest status` does not show that such a node already applies the edition; its log does.

**Tests.** `coordinator_runs_an_edition_that_it_cannot_save_and_saves_it_later`, `approve_fails_while_the_edition_in_force_is_in_no_file`, `unsaved_edition_is_reported_apart_from_the_saved_serial`.
