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

These were reasoned, and only the last was built. Behind the three batches, a small call now has one payload of its gateway ahead of it and no wait for a window
(`batches_of_large_payloads_put_one_of_them_ahead_of_other_groups`). The window is fixed at 1 MiB. Between gateways that are 60 ms apart, that limits a follower to about 3,000 requests/s of 2.3 KB.

## Large payloads

Five gateways, six coordinators and 2,500 signers on separate machines, at 900 requests/s, with three batches of 45 x 1 MiB sent to three gateways. Without batches, the p99 of a second is 104 to 125 ms.

| design | other groups' p99 in the worst second, ms | the batches take, s |
| --- | --- | --- |
| 0.1.0 | 4,609 | 4.7 to 6.6 |
| the window | 369, 220, 271 | 3.9 to 4.8 |
| and after each large payload a pause as long as its commit | 300 | 5.0 to 6.2 |
| **a pause three times as long** | 145, 152; on the final code 126, 165, 173, and about 122 in a typical second | 6.6 to 10.1 |

The step from the first row to the second includes the new dispatch and the staging of large commands; the other rows differ by the pause alone. It applies only if another request was accepted during the commit.
Such payloads have a third queue, since a release of 500 would otherwise wait through nine pauses.

With 100 Mbit/s on each connection between three gateways, 100 requests/s, and ten clients that each send 15 x 1 MiB once, one run each: small requests had a p99 of 120 ms, against 26,530 ms in 0.1.0. All 150 payloads were
signed within 41 s, where 0.1.0 answered 503 for 126. The lab limits each connection by itself, which flatters staging.

## Releases

A batch is cut into chunks of 64 KiB that are parsed, committed, awaited and encoded independently. On the same machines and load, through a client that verifies nothing:

| packages of 2.2 KB | acknowledged, s | signed, s | other groups' p99 in the worst second, ms |
| --- | --- | --- | --- |
| 500 | 0.07, 0.07 | 0.26, 0.27, 0.26 | 120 |
| 10,000 | 1.06 | 2.98, 3.26, 3.10 | 325, 181, 186 |

So signing, and not acceptance, now limits the large release, which misses 2.5 s. Other groups suffer in the second in which it is committed. Pausing that queue too, once its group has a backlog, was not built: acknowledging
10,000 would take 4 s, and clients of 0.1.0 give up 3 s after their `wait`.

## Disk reads

Each request with a key was looked up on its connection's thread, and again by the apply step. A small call now checks memory only and proposes; if the store says that the key
exists, the call joins a look-up on a blocking thread. The retry of a finished request thus costs one small commit. Large calls run on blocking threads anyway, and look first.

All calls that need the store wait for the same next look-up, with one read barrier and one thread hand-over. That includes each 429 for a request with a key, which
must first be shown not to be a retry. A thousand rejections in a row take two barriers (`rejections_share_read_barriers_and_reach_no_log`), and no signature.

## Backfill

Judging a request by the sum of all groups' loads, each capped at its own group's, would ignore stuck groups. But groups that fill one after another then get 1, 1/2, 1/3 of the limit, and five
reach the memory bound. So the existing rule is applied a second time, to the backfill requests alone. Its limits are 7/8, up from 3/4, because a batch of 10,000 is now admitted at once.
