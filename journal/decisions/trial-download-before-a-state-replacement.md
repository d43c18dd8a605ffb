# A trial download before a state replacement

A gateway whose `apply` waits for a deleted segment still votes and stores entries. Only its boot gate can install a snapshot, and it does neither there. So each restart can stop a cluster that lacks another gateway, and [one did for good](../bugs/failed-state-replacement-stopped-the-cluster.md). Only the last option was built.

| option | verdict |
| --- | --- |
| Compare the free space with the size before the restart | No message carries that size, and it says nothing about a source that fails or hangs. |
| Give up in the gate, and restart again after a delay | Each attempt is an outage, and without a restart marker it lasts until the missing gateway returns. Kept only for a copy that fails after its trial. |
| First remove the segments that the snapshot no longer lists | If the copy then fails, the old state lacks them, and a repair from a backup no longer suffices. |
| Download in the running process, discard the state, keep the segments, and restart | Chosen. A failure costs no vote, and the gate has little left to copy. |

The trial needs a sink while `apply` holds the state machine's lock, so the `ValueStore` creates it.

A gateway that is blocked inside its gate restarts without a trial. It does not vote there, and the next gate applies nothing to the outdated state, so it votes afterwards even if the copy fails.

## What remains

- A follower stores at most 128 MiB of entries that it has not applied. After that, the others cannot commit with it until its state is replaced.
- A gate that applies nothing copies all that its log lacks, up to the source's whole log, and Raft then loads those entries at once.
- The size of the state without its segments is unknown in advance. A trial can fill the disk to its reserve for a moment, and is then not repeated for 10 minutes unless 16 MiB more are free.
- A trial's sink does not remove the segments of an earlier trial that retention has deleted since, because that is safe only between commands. They stay until a snapshot is installed.
