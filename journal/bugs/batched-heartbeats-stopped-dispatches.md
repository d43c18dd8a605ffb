# Batched heartbeats stopped every repeated dispatch

Found by an independent model's check of the [wait after a silence of all coordinators](attempts-across-coordinators.md), which had caused it. Behind a proxy that forwarded once per 150 ms, a request that
needed a second dispatch stayed pending, and its group's later requests with it.

Each batch ended a silence and so began a recovery period, and only a batch made the leader look at the request again. A new period now needs a message that arrived after the last one's end, and such a
heartbeat lets all waiting requests go. The cost is that a second outage within a recovery period gets no period of its own.

Test: `heartbeats_that_arrive_in_batches_stop_no_dispatch`.
