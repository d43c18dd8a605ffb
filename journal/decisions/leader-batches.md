# Batches, classes and distances at the leader

All runs were single ones on 12 CPUs of a shared machine.

## Why requests were dispatched twice

We printed the cause of each repeated dispatch in `bulk` with 150 signers, 2,000 small groups and 1,500 requests outstanding. 5.7% were repeated. 2,237 of the 2,354 followed 11 false suspicions of a starved coordinator,
each of which moved all its requests, and 117 were hedges. Backfill is now never hedged, and leaves a coordinator only after a second of silence. The same load then repeated nothing, against 1.5% for the old leader in the run beside it.

## Why a backlog lowered the rate

We could not reproduce the fall of 20 to 30% on this machine: the old leader made 4,091/s with 1,500 outstanding and 4,005/s with 12,000. The trace showed two things that would explain it.
A backfill's turn was one request, so consecutive dispatches shared a group and a coordinator 1.0 times on average, and signers got no batches. And the fair queue searched its rotation for each removed group, on every gateway.

With 2-of-3 groups and consecutive requests in 4,000 different groups, a backlog now raises the rate, since it forms batches. The other roles changed too between these columns.

| outstanding | before, /s | after, /s |
| --- | --- | --- |
| 2,000 | 12,066 | 13,902 |
| 16,000 | 14,753 | 19,775 |
| calls of 10,000 that do not wait | 13,525 | 19,200 |

## The state machine alone

`cargo run --release -p frostproof-gateway --example leader_times`, in microseconds per signature. The machine's load moved all figures by up to twice, so each column is its fastest run.

| step | before | single requests | backfill |
| --- | --- | --- | --- |
| queue | 2.3 | 1.9 | 0.5 |
| dispatch and encode | 2.8 | 3.2 | 0.8 |
| receive the result | 1.1 | 1.6 | 0.4 |
| take the verdict | 1.8 | 2.3 | 0.8 |
| compare ten header reports | 4.8 | 5.5 | 2.9 |

Single requests of different groups gain nothing. Backfill costs 5.4, and reached 54,400/s with a latency of 300 ms and a backlog of 16,000. With sockets, the leader's threads took 0.28 cores at 19,200/s in 2-of-3 groups.
The header reports are now the largest part. A new leader's first dispatch beside 32,000 pending requests takes 0.9 ms, since a standby notes whether the edition concerns any of them.

Each request still has its own record and stage, which hedges, cases and circuits need. The message, the timer, the deadline, the verification and the proposal are shared.

## Which requests are a release

| option | verdict |
| --- | --- |
| By the group's backlog | Under overload, newer requests of a group would pass its older ones. |
| By arriving in one pass of the driver | That depends on how threads interleave, and followers would disagree. |
| By their common time of acceptance | Chosen. The first 16 stay single, so that no request changes its queue. |

## Which coordinator

Medians of results alone say nothing before the first request or at a new leader, and with four distant coordinators of six, none was an outlier. Pings give every gateway a delay without queueing.
A coordinator could understate it, so results still demote one. With regions 60, 90 and 140 ms apart, the p50 was 9 ms above the floor and the p99 19 ms, also while a region was lost.

## Guards

120 signers at 400 requests/s, with one of four coordinators faulty, in milliseconds.

| | control's p99 | added wait: killed; paused; cut off | p99: delayed; lossy; starved |
| --- | --- | --- | --- |
| before | 109 | 96; 144; 141 | 98; 99; 100 |
| after | 94 | 76; 143; 133 | 93; 96; 107 |
