# Acceptance as one state machine

Problem: idempotency, admission and pacing lived in async handlers, and the simulator had its own copy of a part of them. Each limit counted requests.

- A batch put up to 128 proposals into the log, whatever their size. Three batches of 45 x 1 MiB put 135 MiB ahead of every other commit, and raised other groups' p99 from 0.1 s to over 1 s.
- The pacer (`experiments/batch-pacer`) held 10,000 packages to 2,000 a second, so that release took at least 5 s, and did nothing about 135 items.
- A call that was repeated during its commit was admitted, authorized and replicated again.
- Backfill stopped when all pending requests reached 12,000, which is what one stuck group holds.

## The order of proposals

The log is first in, first out, so fairness must come before it, and the log must hold little.

| option | verdict |
| --- | --- |
| A rate in bytes for each group | Any figure fits one network. |
| One fair queue, and a window that completions reopen | A payload of 1 MiB fills the window. A small call then waits for that commit before its own starts. |
| The same with a window in units of cost | A round costs 16 KiB, so a window that holds one large payload holds 64 small requests: 3,200/s at 20 ms per commit. |
| **Order by cost, window in bytes, one of each for small and for large calls** | Chosen. |

These were reasoned, and only the last was built. Behind the three batches, a small call now has one payload of its gateway ahead of it, and so has another group's batch
(`batches_of_large_payloads_put_one_of_them_ahead_of_other_groups`). The window is fixed at 1 MiB. Between gateways that are 60 ms apart, that limits a follower to about 3,000 requests/s of 2.3 KB.

## Disk reads

Each request with a key was looked up on its connection's thread, and again by the apply step. A small call now checks memory only and proposes; if the store says that the key
exists, the call joins a look-up on a blocking thread. The retry of a finished request thus costs one small commit. Large calls run on blocking threads anyway, and look first.

All calls that need the store wait for the same next look-up, with one read barrier and one thread hand-over. That includes each 429 for a request with a key, which
must first be shown not to be a retry. A thousand rejections in a row take two barriers (`rejections_share_read_barriers_and_reach_no_log`), and no signature.

## Backfill

Judging a request by the sum of all groups' loads, each capped at its own group's, would ignore stuck groups. But groups that fill one after another then get 1, 1/2, 1/3 of the limit, and five
reach the memory bound. So the existing rule is applied a second time, to the backfill requests alone. Its limits are 7/8, up from 3/4, because a batch of 10,000 is now admitted at once.
