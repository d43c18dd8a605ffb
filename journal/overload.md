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
