# `restore` accepted a disk that had lost its log

**Found by** an independent model's check of the operator's tools.

**How it showed.** A gateway with a damaged log started once, and moved the log aside. A restore from its directory then succeeded with 0 to 6 of 30 requests.

**Cause.** The restore reset the boot gate's record without reading its mark of an incomplete log, and accepted a missing log.

**Fix.** It refuses both. Such a disk may be the last one, so `--accept-data-loss` overrides that, as it does for `declare-lost`.

**Test.** `restore_refuses_a_directory_that_has_lost_its_log`.
