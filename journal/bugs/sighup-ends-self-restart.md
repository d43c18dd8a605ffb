# A SIGHUP terminated a node that was restarting itself

**Found by** an independent model's check of the operator's procedures.

**Symptom.** A gateway that executed itself again after an undone removal died of a SIGHUP. Signers and coordinators restart in the same way after a VM restore.

**Cause.** `exec` resets the handler, and the next one is installed only after `data_dir` is fsynced.

**Fix.** `restart_process` blocks SIGHUP, and `ReloadSignal::install` unblocks it.

**Rejected.** Ignoring the signal would lose the reload of a policy that was edited after the new image had read it.

**Cost.** The `nix` crate.

**Test.** `sighup_during_a_restart_causes_a_reload`.
