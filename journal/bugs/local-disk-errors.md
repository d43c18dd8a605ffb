# Local disk errors did not stop a gateway

**Found by** an independent model's check of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A leader with EIO on one segment kept leading, and a follower started 91 downloads in 20 s. | Each error of the operating system counted as transient. | Only EMFILE, ENFILE and ENOMEM do. Others are damage, and the gateway exits. | `unreadable_segment_is_reported_as_damage` |
| An idle gateway stayed ready after a failed fsync, and logged nothing. | Only the next write returned the error. | The writer thread reports it. When idle, it asks each second whether one of fjall's threads has failed. | `failed_background_write_is_reported_without_a_further_write` |
| With a failing disk, a snapshot was downloaded without end. | The sink's errors counted as the peer's. | Only a broken or malformed stream does. | `replica_that_cannot_store_a_snapshot_stops` |
| With a small disk, it was downloaded 23 times in 10 s, and `/readyz` never named the cause. | Removing the partial copy freed the space again. | The replica remembers the space that did not suffice, and waits for 16 MiB more or ten minutes. | `download_is_repeated_only_with_more_space_or_after_a_delay`, for the rule alone: a small disk needs privileges |

A review had also noted that a snapshot or backup read all 64 values of a locator page at once, up to 550 MiB. Values over 64 KiB are now read one at
a time (`scan_reads_large_values_one_at_a_time`).

**Cost.** One failed read or write that a retry would have passed now restarts the gateway.

Two of the finder's scripts filled the log with repeated requests, which no longer enter it, and so cannot reach their fault. With a new idempotency key for each
request, both pass, as do the three other scripts that fill the log in that way.
