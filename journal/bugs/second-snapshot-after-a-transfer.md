# A gateway that had just installed a snapshot downloaded another

**Found by** the reproducer of an empty gateway that joins under 20 MB/s of load over a link of 40 MB/s. It joined after 92 s, but took a second snapshot of 361 MB from the leader.

**Wrong guess.** The leader's log stayed at 1,034 MB, so the pin seemed not to hold. It did hold. The leader keeps `max_log_bytes` for the absent gateway anyway, and the pinned entries were fewer than that.

**Cause.** The leader knows only the last entry that a follower has acknowledged, and a transfer acknowledges nothing. Once that entry is purged, openraft sends no probe but asks for a snapshot, and names the position
of the leader's last fsync of its state. The follower downloaded one unless it had applied that position, without asking whether the log reached back to its own state. So the pinned entries were used only if
the leader had not synced its state since the snapshot was opened. It does so once for each `max_log_bytes`, which is why the reproducer had passed before.

**Fix.** A follower does what the boot gate does: it fetches the entries after its applied state, and downloads a snapshot only if the answer is that they are purged. It passes them to Raft as appends under the vote of the
leader that asked, which has applied them all. No message is new. The pin is unchanged: it ends 30 s after its last renewal, and does not hold while its entries exceed the peer's spare disk space.

| rejected option | reason |
| --- | --- |
| Answer with the follower's own position | openraft records the position that it named, whatever the answer. |
| Name the purged position instead | The leader would then send again up to `max_log_bytes` of entries that the snapshot covers. |
| Delay the leader's fsync while a pin holds | The purge up to the pin needs that fsync, and a new leader may have made it earlier. |

**Tests.** `leader_that_persists_its_state_during_a_transfer_causes_no_second_snapshot` failed 20 of 20 runs before the fix. The earlier test of the pin missed the bug, since its gateway was not away for long before the transfer.
