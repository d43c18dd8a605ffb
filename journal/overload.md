# Overload

Problem: at three times the capacity, at least 90% of the capacity must still be signed, and the rest refused before it is
acknowledged.

The first saturated runs collapsed. A small cluster with a capacity of 1,569 requests/s signed 596 a second, with up to 4.8
attempts per signature: queueing made honest members look slow, and the retries added to the queues. The coordinator now derives its
timeout margin from the measured queueing delay, extends a timeout while a member keeps answering in order, and earns retries at 5% of
first attempts under overload (`git log crates/coordinator`).

With that, 9,000 requests/s offered to the full topology on 20 cores for 20 s gave 2,664 signatures/s where the same cores had sustained
2,761/s with a p99 of 131 ms, with 1.002 attempts per signature, 79,263 answers of 429 and no missing result. The largest gateway had 833 MB
resident. The gateway dispatched 8% of the requests again, and about half of those were signed twice.

## How much to admit

| option | verdict |
| --- | --- |
| A limit on the estimated queueing delay | Not built. A release of 10,000 packages is a legitimate queue of several seconds, and groups that cannot sign would distort the estimate. |
| Fixed limits, with half reserved for groups that have few pending requests | Chosen. Memory is bounded, and a busy or stuck group cannot lock the others out. |

The price is that under sustained overload an admitted request waits behind up to 32,000 others: 12 s in that run, and longer in
the busiest groups, which get one turn per rotation like any other. `max_pending_requests` trades that wait against the size of a burst.

Smaller dispatch windows would shorten the queues inside the coordinators and avoid most of the repeated dispatches. They were left at
2,048, because deep queues are the only time that signers get several rounds per wake-up. This was not measured.

## T10 is missed on 0c60e9a

`run overload`, on the full topology. The first row is from an earlier hour with a faster host; the next three alternated.

| commit | machine | capacity/s | signed/s during the load | signed | 429 | no answer within 60 s | median wait | p99 of the send delay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 696bbac | Zen 5 | | 131% of it | 141,012 | 96,175 | 0 | 12 to 18 s in three runs | 5 ms |
| 0c60e9a | Zen 5 | 4,000 | 2,773 (69%) | 280,430 | 76,397 | 1,685 | 37 s | 3.5 s |
| 696bbac | Zen 5 | 3,076 | 2,573 (84%) | 148,752 | 126,833 | 0 | 26 s | 93 ms |
| 0c60e9a | Zen 5 | 3,574 | 2,637 (74%) | 256,368 | 64,459 | 658 | 34 s | 2.9 s |
| 0c60e9a, three runs | Zen 3 | 2,492 to 2,587 | 1,746 to 2,005 (70 to 78%) | 134,450 to 162,644 | 70,021 to 88,698 | 0 | 29 to 35 s | |

The history checker passed in all of them, so no acknowledged request was lost. Part of the drop is the yardstick: capacity rose, and the offered load with it. But
0c60e9a answers only a fifth of the calls with 429, where 696bbac answered 40 to 46%, and that may be a regression.

32,000 pending requests explain a wait of about 10 s, not of 35 s, so most of the excess queues *before* admission. This was not profiled. The leads:

- A 429 first needs a read barrier, to rule out a stored request with the same key. In the first run of 0c60e9a the gateways answered 14,874 calls with 503, against 4,834 on
  696bbac, and the load generator retries those.
- Each HTTP connection now runs on one thread (`gateway-cpu.md`), which a saturated machine may starve.
- The load generator itself fell 3 s behind, and its pool holds at most 131,072 calls per gateway.
