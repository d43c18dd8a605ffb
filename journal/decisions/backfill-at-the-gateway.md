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
Now the base rises only when a commit is late at the minimum window. Halving the window in each late round trip gave 31.7 MB/s on a modelled link of 35, so it shrinks by a quarter.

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

## Bytes and CPU time

A request and its result took about 835 bytes of log by our count, or 33 MB/s at 40,000/s. A TCP link of 140 ms carries under 30 MB/s with Linux's send buffer of 4 MiB.

| option | verdict |
| --- | --- |
| Commands for batches, with shared fields | Not built. Each command would need a second form in the store and the simulator. |
| Compress the frames | Not built. The leader would compress once for each follower, on the thread that sends the heartbeats. |
| **LZ4 over a batch's encoded commands** | Kept. We estimate 575 bytes with random payloads, and did not measure it. The three replication threads fell from 13.1 to 8.8 µs per signature, in one pair of runs whose rate also rose from 26,600 to 31,100/s. |

In bulk, the three gateways' HTTP threads took 37.5, 37.3 and 37.8 µs per signature before this entry, and 28.0, 29.3 and 26.1 after it, in alternating runs. About 10 µs of that is the authorization's signature.
The acceptance by call showed no gain in one run by itself; the rest is vectorized base64, fewer copies and a higher rate. Single calls at 6,000/s fell only from about 157 to 147 µs. Their profile is flat: HTTP/2, axum, the kernel and the allocator.

With all of this release's changes, five gateways in regions 60, 90 and 140 ms apart signed 40,738/s over 16 s, in one run on 32 CPUs with 60,000 requests in flight. The leader's dispatcher took 63% of a core, and its log writes and apply together 55%.
The lab delays the links in a relay, so that run does not test TCP's buffers.

## Bursts

A probe timed the acknowledgement of a live request every 10 ms. Its median stays at 2 to 3 ms beside batches of 10,000, but the longest in a second with such a batch is 20 to 80 ms.
We blamed the windows of backfill ahead of it, and let the leader space backfill entries by their measured apply time (`experiments/backfill-apply-pacer`). The probe's p99 was 15, 19 and 21 ms without that, and 18, 17 and 14 ms with it, so it was dropped.
The profile shows two other causes: first touches of memory as the heaps grow, and the apply that records a segment, which then took 13 to 21 ms.

A scheduler slice of 0.1 ms for the gateways' threads, set from outside, did not shorten the wave's waits in two pairs of runs on 12 CPUs.

A read that needs a barrier took 2.1 ms at the median on one machine, against 0.8 ms for `/healthz`.

**Not solved.** Ninety connections that send 10,000 items without `wait` lowered the rate by 30% on 12 CPUs, which the clients shared; six did not. An item that expires costs about 6 µs, and its client sends it again every 2 s.
