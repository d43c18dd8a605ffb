# The last commits before a rollback

**Problem.** When a majority of the gateways' disks go back, the commits of which no witness has heard are lost unnoticed. The leader sent checkpoints on a timer, so that was the last 100 ms, and a second or more without a coordinator. An independent check asked whether that limit is inherent.

The loss is: no other copy exists. So is a window without detection, unless the acknowledgement waits for a witness. Take a run in which the gateways acknowledge a commit and go back before any message about it has left them, and one in which the call never arrived. Every node but the client has the same state in both. The window's length was not inherent.

## Options

| option | undetected | cost |
| --- | --- | --- |
| A timer of 100 ms | Up to 100 ms | |
| A checkpoint for each change, at most every 10 ms. **Chosen** | Up to 10 ms and the way to a coordinator | Up to 100 signatures a second at the leader, and as many small frames to each coordinator |
| Acknowledge only after a coordinator has stored the checkpoint | Nothing | See below |

A coordinator reports from memory, and still writes at most every 100 ms, so its disk has no more syncs than before. Without a coordinator, one signer in each round of 100 ms gets the latest change.

The time from a client's acknowledgement until the coordinator's file changed, with three gateways on loopback and 80 requests 300 ms apart, in two alternating runs on a shared machine:

| ms | median | p90 | longest |
| --- | --- | --- | --- |
| 0.4.0 | 41, 55 | 86, 91 | 99, 100 |
| Now, in a development build | 0.2, 0.1 | 2.9, 2.4 | 13, 91 |

The 91 ms was not traced. It fits a checkpoint that arrived just after a write, and waited for the next.

## What waiting would cost

This is computed and was not built. A write and sync of a checkpoint's size took 1.9 ms at the median and 9.9 ms at p99 here, in 500 tries. A checkpoint waits half a sync on average for the one before it.

| coordinator | added to each acknowledgement, median |
| --- | --- |
| In the leader's zone, at a round trip of 1 ms | About 4 ms, where the acknowledgement took 3.7 to 6.2 ms in the runs above. |
| In another region, at 80 ms | About 83 ms, which nearly doubles the [reference wait](../../docs/performance.md) of 89 ms. |

The larger cost is availability. With no coordinator connected, no gateway could store a request, cancel one or revoke a token, all of which work today while signing is down. A coordinator, which is trusted for nothing, could also delay every call. Waiting only while one answers brings the window back in the outage that most likely precedes a rollback.

**Tests.** `without_a_coordinator_one_signer_gets_each_change_in_each_round` and `frequent_changes_reach_no_more_signers_in_a_round`. No test asserts the 10 ms, since tests assert no speeds.
