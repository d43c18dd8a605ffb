# `cancel` stopped at its first error

**Found by** an independent model's reading of the command, and then reproduced on a cluster.

**Symptom.** After one unknown id, later requests stayed pending, and the output did not say which were cancelled.

**Cause.** The stream of calls was dropped at its first error.

**Fix.** `cancel` tries every request, prints the final states, names each failure and then exits with 1. After 64 timeouts in a row it
names the remaining requests without a call, so that an outage does not take one timeout for each 64 of them.

**Cost.** In an outage, the command can take two timeouts to end.

**Test.** `failed_cancellation_does_not_stop_the_others` failed before the fix.
