# A SIGTERM was lost when a node restarted itself

**Found by** an independent model's check of the operator's procedures.

**Symptom.** A gateway that received SIGTERM about a millisecond before it executed itself again kept running.

**Cause.** The old image's handler consumed the signal, and nothing awaited it any more.

**Fix.** `restart_process` exits if SIGTERM or SIGINT has arrived, and from then on the handler itself exits. The new image has the default action until it installs its handler. This covers all three roles.

**Cost.** The `signal-hook` crate. The kernel can still end a thread at `exec` between the delivery of the signal and the handler's first instructions.

**Test.** `sigterm_before_a_restart_ends_the_process`.
