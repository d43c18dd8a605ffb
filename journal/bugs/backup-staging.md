# A backup exposed all payloads to other users

**Found by** an independent model's check of recovery.

**How it showed.** Under umask 022, the trial restore of `gateway backup` wrote the payloads with mode 0644 into a directory with mode 0755. After
SIGTERM, that directory and a full-size temporary file stayed under hidden names. An interrupted restore left its copy in `data_dir` for good.

**Cause.** The store relies on the mode of `data_dir`, and a temporary directory gets the default mode. The command handled no signal.

**Fix.** Both commands work in one locked directory with mode 0700. SIGTERM and SIGINT cancel a backup and remove it. The next backup, restore or
start removes such a directory unless a process holds its lock.

**Not chosen.** Removing what 0.2.0 left: an operator's own directory can match `.tmp*` or `restore-*`.

**Test.** `interrupted_backup_and_restore_leave_no_readable_or_lasting_files`.
