# A removed gateway could not restart while it was a voter

**Found by** an independent model's check of the operator's procedures.

**Symptom.** The old gateway of a single gateway's re-key was killed after it had loaded the edition that removes it. It exited at each start, and the new one had no majority.
The same happened to two of three gateways that one edition replaced.

**Cause.** A gateway started its replica only if the manifest listed its key under `gateways`, although the log still had it as a voter.

**Fix.** It also starts if the manifest lists its key as `replaced`, and is then in the state of one that has kept running. The boot gate is unchanged, and its model already restarts leaving voters.
A key that is listed as `stolen` starts nothing.

**Rejected.** Starting only if the stored membership has the key: an empty or old disk lacks it, and the quorum needs that gateway just as much.

**Cost.** A replaced gateway that is started after it has left the voters no longer exits after 30 s. It logs a warning, stays in the boot gate and fails `/readyz`.

**Tests.** `replaced_gateways_restart_while_they_are_voters` in the lab's `end_to_end` tests, and the unit test in `crates/gateway/src/driver/setup.rs`.
