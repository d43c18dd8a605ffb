# `restore` accepted a disk that had lost its log

**Found by** an independent model's check of the operator's tools.

**How it showed.** A gateway with a damaged log started once, and moved the log aside. A restore from its directory then succeeded with 0 to 6 of 30 requests.

**Cause.** The restore reset the boot gate's record without reading its mark of an incomplete log, and accepted a missing log.

**Fix.** It refuses both. Such a disk may be the last one, so `--accept-data-loss` overrides that, as it does for `declare-lost`.

**A regression.** A second model's check found that a restored gateway has its new incarnation only in the index's journal. Once a damaged journal was
cut instead of refused, such a directory opened with the backup's state, and a restore from it skipped the intact log and lost 200 of 200 later
requests. A log of another incarnation is now an error. The option also works without any `log/` now, and with a damaged log, which it used to refuse: the restore then takes only the state.

**Test.** `restore_refuses_a_directory_that_has_lost_its_log`.
