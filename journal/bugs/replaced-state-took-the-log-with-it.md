# A gateway that replaced its state could lose an acknowledged entry

**Found by** an independent check, twice. [Two earlier fixes](../decisions/commands-that-need-damaged-files.md#a-value-that-the-peers-have-deleted-k28) had narrowed it.

**Symptom.** A gateway waits for a damaged segment that its peers have deleted, and restarts to copy their state. What it acknowledged between its last comparison of the logs and that restart was left in one log. While another of three gateways was down, it did not recover at all.

**Cause.** The start installed an empty state. A purged log does not continue that, so it was discarded too.

**Fix.** The start keeps the state, and the boot gate installs the snapshot of a peer that proves the deletion (`gate/outdated_state.rs`). The vote and the entries after the snapshot stay. The gateway restarts only while a command waits, so it cannot interrupt that download.

**Cost.** The disk holds both states during the copy, as for any snapshot. If the other gateways are no majority, commits pause for the restart and [part of the copy](failed-state-replacement-stopped-the-cluster.md), and without a restart marker until the missing gateway returns.

**Tests.** `replaced_state_keeps_the_entries_that_no_other_disk_has` and `state_is_replaced_while_the_third_replica_is_down`. They replace the two tests of the majority rule, which no longer exists.
