# An edition without its records blocked a restart

**Found by** an independent model's check of full disks and overload.

**Symptom.** A coordinator or signer whose disk had room for a delivered edition, and not for its records, kept serving, and then exited at each start. A coordinator with a full disk refused every edition.

**Cause.** A start selects the delivered file for its higher serial, and a failed write of the records was fatal.

**Fix.** Both roles run an edition that they cannot save, at a start too, and try to save it every 5 s. The failure is still fatal for a `data_dir` that has no record at all.

**Rejected.** Removing the delivered file: an edition that was installed by hand fails in the same way, and a crash can precede the removal.

**Cost.** Until the records are written, a start checks its manifest against the last recorded edition. A gateway is unchanged: it needs a writable disk anyway.

**Tests.** `node_with_a_full_disk_restarts_with_an_unrecorded_edition`, `coordinator_runs_an_edition_that_it_cannot_save_and_saves_it_later`.
