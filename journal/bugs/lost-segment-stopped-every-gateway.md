# One lost segment stopped every gateway at each start

**Found by** an independent check. K18 and K28 were known, and have the same cause.

**How it showed.**

- Both files of an old segment were missing at every gateway. One repeated submission with a key of that segment, or retention reaching it, gave all groups 503. Each gateway exited after 20 s and again at each start, and `gateway repair` failed on its read barrier.
- Gateways restarted on a full disk. Long after the space was freed, all exited at the same entry with "No space left on device".
- A gateway with a lost segment exited beside three healthy peers, because it had first asked one whose disk was blocked.

**Cause.** `apply` reads local files, and nothing kept the log from a command that no replica could apply. A failed look-up counted as "not stored", and retention looked at no file.
The remedy needed `apply` twice: for a barrier, and for the lock of a snapshot. A segment's writer kept its error until the segment was recorded. Peers were asked in turn with 600 s each, under a timeout of 20 s for all.

**Fix.** [The decision](../decisions/commands-that-need-damaged-files.md) has the options.

- A failed look-up is the submission's answer. Retention deletes only what the leader has just verified, and the move into segments does the same.
- `apply` waits without a timeout, in one function, while the gateway's repair task runs. `/readyz` names the cause.
- `gateway repair` lists the segments through `ReadValue`. So it needs no barrier, no snapshot and no write access to `data_dir`, which was a further bug. It also supplies an index file whose data the backup has lost.
- A closed segment is written again when it is recorded, if its write failed or its files are gone.
- The next peer is asked after 1 s, and the result tells "no peer has it" from "a peer did not answer". A failed listing no longer sets the gauge of damaged files to 0.
- K28: a peer's proof of the deletion makes the gateway restart with an empty state. K18: the gateway's memory or its own log supplies the value.

**Found beside it.** A lost segment failed the look-up of a request in an intact segment whose range overlaps it. While recent requests awaited their repair, `may_contain_request` denied them.

**Cost.** With retention, each gateway reads and hashes the next index file about once a second, outside `apply`. The move reads each value once more. Recording a segment makes two more `stat` calls.

**Tests.** In `crates/store/tests/segments/damage.rs`, from `closed_segment_is_written_again_if_its_write_failed_or_its_files_are_gone` on; `crates/replication/tests/operations/repair.rs`; and in the lab's `faults/damaged_history.rs`,
`lost_segment_of_the_only_gateway_stops_no_command_and_is_repaired_without_apply` and the two former tests of K18 and K28.
