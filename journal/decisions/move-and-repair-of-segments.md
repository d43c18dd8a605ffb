# The speed of the move into segments, and commands that wait for a repair

## The move

A store of 0.3.0 moved at 6,000 requests/s, and grew by 60% meanwhile. The leader rests three times as long as a commit takes, so the rate is about a quarter of what `apply` can do.
`prune_rate move DIRECTORY 400000 500` applies the commands without a rest. It ran on a RAM disk, alternating, on a machine that compilers shared.

| | requests/s | one command at the median |
| --- | --- | --- |
| 256 requests, each with four point reads | 26,100, 25,900, 25,300 | 9.5 ms |
| 512 requests, with four scans | 41,400, 42,600, 42,400 | 11 ms |
| **the same, and the scans skip the write buffer** | 92,900, 125,400, 148,800 | 2.5 to 5.1 ms |

The wrong guess was that scans are cheap. Each copied the write buffer under its lock, and expanded and sorted a recorded segment's deletions, which was half of the time. The values never change, so the move reads those that are flushed, and falls back to a point read.
Other scans now skip the buffer's other tables by their first byte. A running cluster was not timed again. Between regions the round trip still sets the rate, which the larger command doubles.

The growth is a constant, and no second copy. The value log frees files of 64 MiB, and the index's journal should explain most of the rest. The largest sample exceeded the start by 170 to 200 MB with 400,000 requests (350 MB),
and by 167 MB with 2 million (1,660 MB). At the earlier speed it was 80 to 130 MB, with 400,000 requests and with 1.5 million.

## Damage in both files of a segment

A gateway exited when `apply` needed such a segment's index, and the next start replayed that command before the repair, which waited for readiness. A start that also lacked the run failed before it had any peer.
Now the repair runs from the start, `apply` waits for it, and such a start opens the store as it does with a damaged recent request. `/readyz` had called that wait a blocked disk.

Two cases remain, each with a test that is expected to fail. If the peers have deleted the segment, only a snapshot could replace the tombstones in it. A gateway without peers could take a damaged recent request from its own log,
but the log may be purged, and may hold several commands for one id. It would have to prove which one was applied, and that was not built.
