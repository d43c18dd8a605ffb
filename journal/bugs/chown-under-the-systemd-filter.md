# A redundant `fchown` blocked editions and imports

**Found by** an independent model's check of the signer's fixes, before their release.

**Symptom.** Under the shipped unit, a cluster that was upgraded from 0.2.0 refused every edition, and a gateway that had refused one did not restart.
After `chown USER shares.json`, which leaves the group root, that user's `keys import` failed.

**Cause.** To keep a file's owner, `write_json` always called `fchown`, and failed with it unless the file was world-readable. The unit's filter refuses
that call, and its umask had given the records mode 0600.

**Fix.** Nodes write their records without `fchown`. The setup commands change only an id that differs, and fail only if a reader would lose access.

**Cost.** None.

**Test.** `refused_chown_is_an_error_only_if_a_reader_would_lose_access`.
