# Backfill at the gateway

**Problem.** Backfill shared every limit and queue of the API with live requests. A client that sent batches of 10,000 without `wait` filled admission, got its 429s at once, and sent again.
The gateways then spent most of their time on rejections, and live requests got 429 too.

All figures are from a machine that eight compilers shared, on 12 CPUs. The groups are 2-of-3, so that the gateways are a large part of the cost.

## Admission

| option | verdict |
| --- | --- |
| A limit that follows the leader's window of backfill | Not built. It needs a report from the leader, and a backlog does no harm once the leader schedules by class. |
| A limit of two seconds at the measured rate | Not built. After a group stalls, the rate falls, and its pending requests exceed the new limit for everyone. |
| **Fixed limits of its own** | Kept. Busy groups may have 48,000 requests pending, which is 40,000/s at a wait of over a second. |
| Answer 429 at once | The old rule. The client decides how often the gateway parses and rejects. |
| Stop reading the body | Not built. An unread HTTP/2 stream uses up its connection's window, which live calls share. |
| **Let the request wait, unacknowledged** | Kept. The answer's delay paces any client that has a bounded number of calls. Beyond half of the memory budgets, the whole call gets 503 after a second, and is not parsed. |

The priority is a field of each item, but memory and threads are assigned before the items are parsed. So the first item decides for the body.

Twelve connections sent batches of 10,000 without `wait` and without a pause, beside 300 live requests/s, in one run of 9 s each. The leader did not yet schedule by class.

| | signed/s | gateways' CPU per signature, µs | of which HTTP | items with 429 | live requests signed/s | largest gateway, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 11,827 | 457 | 293 | 2,670,964 | 192 | 859 |
| after | 16,218 | 215 | 52 | 234,461 | 289, which is all | 620 |

## The window in the log

The log is first in, first out, so a live entry waits for the backfill ahead of it. The fixed window of 1 MiB was 8 ms of a gigabit link, but allowed only 6,400 requests/s from a gateway whose commits take 200 ms.
It now grows while commits take at most an eighth and 10 ms longer than the fastest one.

We first let that fastest duration expire after 10 s, as LEDBAT does, and halved the window to measure it again. In the model of `window.rs` the queue then crept from 10 to 69 ms: the window grew back before the queue had drained.
Now the base rises only when a commit is late at the minimum window. Halving in each late round trip used 91% of a long link; a quarter passes the test's 91.4%.

Not solved: if a link is slower than the signers and several gateways fill it, one can take another's queue for its base. The limit of 8 MiB bounds that.

## Commits between regions

Three rules added round trips. None showed on one machine without delay.

| rule | cost at a round trip of 140 ms | now |
| --- | --- | --- |
| The next batch started after a quarter of the last commit's duration, at the follower and again at the leader. | Up to 35 ms at the leader, and more at a follower | At most until the timer's next tick |
| 32 appends were in flight, with the notifications of the commit index. | At one entry per ms, the window is full for most of each round trip. | 1,024 |
| Read barriers ran one after the other. | Up to a second barrier | One starts every 4 ms. |

In the simulated network, with two proposals in each millisecond, the longest commit now takes less than 9/8 of a round trip, and so does a barrier. On an idle log a barrier took 279 ms:
openraft keeps one heartbeat in flight, and only the acknowledgements of entries confirm the leader sooner. Submissions need no barrier, so that was left.

A wait for an outcome also passed a barrier if the request had finished before the wait began. The stored header shows that it is the same request, so it no longer does.

## Fewer commits at 900 requests/s

Commits take three quarters of the gateways' 2.4 ms per signature at that rate. Three alternating runs of 6 s, with the patch of `experiments/commit-pause`:

| after each batch, the leader waits | gateways' CPU per signature, ms | p50, ms |
| --- | --- | --- |
| as before this entry | 2.41, 2.35, 2.39 | 8.2, 10.2, 9.5 |
| **only after a batch of several, until its commit or the next tick** | 2.45, 2.49, 2.29 | 5.8, 8.9, 10.6 |
| until the commit, at most 1 ms | 2.32, 2.21, 2.26 | 10.1, 9.9, 7.7 |
| until the commit, at most 3 ms | 1.93, 2.09, 2.15 | 9.5, 11.8, 9.9 |
| 1 ms | 1.75, 2.00, 1.98 | 13.2, 11.2, 11.0 |
| 2 ms | 1.71, 1.89, 1.69 | 15.0, 13.2, 13.8 |

A quarter of the gateways' time costs 5 ms of every wait, and is about 3% of a 10-of-15 signature. The wait matters more, so no pause was added.
