# Choosing a coordinator

Problem: a coordinator may die, pause, drop requests, equivocate, or answer just inside the timeout. In the
reference wave 1% is 540 requests, and one of three coordinators receives 300 a second, so the gateway has
well under two seconds to stop using a bad one.

## Options

These were compared by arithmetic, not built.

| option | problem |
| --- | --- |
| Hash the group to a coordinator | The hottest group is 11% of the traffic, and a bad coordinator keeps its share until it is removed. |
| Fewest outstanding requests, alone | A coordinator that is three times slower still gets a tenth of the traffic, which decides p99. |
| Weight by average latency | Bursts inflate all the averages unevenly, and traffic collapses onto one coordinator. |
| Demote for a time, with backoff | Each readmission exposes a full window of requests, and needs timers. |
| Fewest outstanding, with probation counted in dispatches | Chosen. |

A result is *late* beyond 1.5 times the group's average plus 10 ms. A coordinator is demoted only against the
best other one, so a burst or a stuck group, which makes all of them late, demotes nobody. On probation it gets
one request at a time, every 16 to 2,048 dispatches. In the state machine test, a coordinator that drops
everything gets fewer than 20 of 1,000 requests, and has half the traffic again after it recovers.

## A window for each group

Dispatching a 6,000-package release at once would queue it at the 15 members, whose other groups then wait behind
it, and every queued request would time out and be hedged. With 256 in flight, a group at an 80 ms round trip
can still do about 2,800 a second. A request gives its slot back at its timeout, so a group that cannot sign holds
no slot for long.

## A coordinator that is only half again as slow

Four waves in a row on 35 machines had a p99 of 218 to 237 ms, with old and new code alike, after five that had 117 to 139 ms. In the two
whose records were joined, one coordinator was the cause, probably because its host took CPU from it, as the hosts of two others did:

| seconds 40 to 60 of one run | requests | p50 | p99 | over 160 ms |
| --- | --- | --- | --- | --- |
| that coordinator | 6,872 | 148 | 341 | 36% |
| the other one | 11,179 | 99 | 124 | 0.5% |

Its own results raised the average, so too few counted as late for probation. Fewest outstanding requests left it 38% of the traffic.

| option | verdict |
| --- | --- |
| A lower threshold for probation | Not built. Three good probes end probation, so the coordinator would oscillate, and a burst could demote all but one. |
| Add the excess latency to the ranking | Not built. Under saturation that is feedback with a delay and a high gain. |
| A second, slower average with a tighter threshold, and a bounded penalty | Chosen. The coordinator sheds load until its results are normal again, and still takes the overflow of a heavy load. |

The wave, seed 1, one run each, with 40 ms added to the results of one coordinator. The hosts were still noisy, more so in the first run:

| | that coordinator's first attempts | p50 | p99 | over 160 ms |
| --- | --- | --- | --- | --- |
| before | 18,696 | 133 | 218 | 14.7% |
| after | 7,524 | 115 | 191 | 3.3% |

After 40 s the only other coordinator was about as slow. Two further waves without the added delay had a p99 of 132 and 140 ms, and
equal shares. In the state machine test, a coordinator at 135 ms beside one at 90 ms gets under 5% of the requests, and half again after it recovers.

The feared oscillation under saturation did not show. Two small clusters ran side by side on an overloaded machine, at 2,000 requests/s
without delay, on three seeds. With the penalty, the p50 was 80, 69 and 83 ms and the p99 184, 151 and 165 ms. Without it they were
76, 68 and 81 ms, and 163, 172 and 169 ms. CPU per signature was equal.
