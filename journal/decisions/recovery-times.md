# Recovery after partitions and restarts

## Problem

The runs of [independent-check.md](independent-check.md), [many-machines.md](many-machines.md) and
[scale-failures.md](scale-failures.md) kept every promise, but had waits that nobody had traced. The suspects were four backoffs: TCP's,
the dialer's, a signer's demotion and the gateway's dispatch timeout. The first was guilty. The largest cause was not on the list.

## Method

`steady` at 900 requests/s on the full topology, on 35 machines in three sites, with faults from outside. Each figure is from one run.
*Before* is 696bbac. Every request was signed and verified in all four runs; the history checker saw only the clients' records.
The later of the two runs *after* also had batched dispatch and the new store. Each fault exercises a different change, so a row shows that change's own gain, except where it names two.

| fault | lasts, s | longest wait before, s | after, s | change |
| --- | --- | --- | --- | --- |
| A site is cut off | 12 | 18.8 | 13.7 | retransmission |
| What coordinators send to a site is lost | 12 | 18.2 | 13.7 | retransmission |
| What coordinators send to gateways is lost | 12 | 36.3 | 14.9 | retry budget, and retransmission |
| All coordinators lose power | 4 | 7.5 | 6.8 | none: start-up and the backlog |
| The same, but the first to return reaches no signer and then fails again | 5 to 7 | 36.4 | 9.2 | retry budget |
| A gateway is cut off from its peers, but not from clients (twice) | 10 | 10.0, 10.0 | 2.4, 2.4 | isolation |
| Each gateway is paused in turn | 6 | 1.4 | 1.4 | none |
| The same while a coordinator is paused | 3 | 1.4 to 1.6 | 1.5 | none |

## The retry budget held back requests that nobody was working on

In the old record, the requests from the partition's first 8 s waited up to 38 s, and later ones at most 7 s. At 8 s, the leader transfers
its leadership because no coordinator responds. The new leader dispatches the backlog on links that still look alive. Its first
timeout, 310 ms, is shorter than the 400 ms after which a coordinator counts as stalled, so the whole backlog moved to the retry queue.
Then the links closed and the coordinators dropped their requests. Only requests still *assigned* to a coordinator failed over at once.
The others drained at the budget's 190 a second, while the cluster had capacity for thousands.

A coordinator that answers `Unable` and then fails has the same effect. That reproduces a long wait after a restart of all
coordinators, which a plain restart did not. The original 23 s had random coordinator faults beside it, so this is its likely cause.

| option | verdict |
| --- | --- |
| A larger budget | Not built. The budget is what stops hedging from amplifying an overload. |
| A first timeout above the stall timeout | Not built. It misses `Unable`, and any outage that begins after a timeout. |
| Scan all pending requests at each disconnect | Not built. A coordinator could make the leader scan by reconnecting. |
| Keep a set of overdue requests per coordinator | Chosen. When it disconnects or stalls, those that no other coordinator holds skip the budget, since they duplicate no work. A request that finishes in time never enters a set. |

## TCP's retransmission backoff

With a round trip of 80 ms, retransmissions are due at about 0.3, 0.8, 2, 4, 9 and 18 s. A partition of 12 s therefore ended with no
retransmission left before the user timeout of 15 s. The coordinator's kernel then dropped the connection without a reset. The signer,
whose keepalive had just been answered, learned of that from its next probe, at 18 s. This sequence is inferred from the timers and
matches the 18.8 s; no packets were captured.

| option | verdict |
| --- | --- |
| A user timeout of 4 s | Not built. Each short outage would replace 10,000 links and their nonce pools, and one lost keepalive would close a link. |
| `TCP_THIN_LINEAR_TIMEOUTS` | Not built. It covers six retransmissions, and only with fewer than four segments in flight. |
| `TCP_RTO_MAX_MS` of 1 s, or four round trips | Chosen. It needs Linux 6.15, and `unsafe`, because no library has the option. Older kernels keep the old delay. |

The dialer's backoff now also counts from the start of a failed dial. That saves up to 2 s after a dial that timed out, and was not measured by itself.

## An isolated gateway

A call waited the full 5 s for a majority, and a long poll for its whole `wait`, even when the gateway had known for seconds that it had
no leader. One task now ends all such waits after 0.7 s without a leader, which is about 2.3 s into a partition. Failing at once was
rejected: when all gateways are leaderless, thousands of clients would retry in a tight loop. A timer for each call was rejected for its cost.

After the heal, the gateway reports that it is ready while it still applies the entries that it missed. Calls then wait up to 0.9 s. That is unchanged.

## Waits of over 3 s on 1,000 machines

They were no defect. Rebuilding both runs' topologies from their seeds shows, at those moments, groups with only nine usable members:

| seed | group | members on failed machines | cheaters | paused member, s | the waits ended at about, s |
| --- | --- | --- | --- | --- | --- |
| 1 | `group-23` | 4 | 1 | 47.29 to 50.58 | 50.7 |
| 2 | `group-99` | 4 | 1 | 50.46 to 54.09 | 54.1 |
| 2 | `group-195` | 3 | 2 | 51.42 to 54.61 | 54.7 |

No other group had six unusable members then. The requests were matched by time only, as their histories were not kept.

## Not reproduced

The soak's waits of up to 3.5 s began with a paused gateway. Twelve such pauses, half of them beside a paused coordinator, gave at most 1.6 s,
before and after these changes. The soak ran all nodes on one slower machine and killed coordinators too, so the retry budget may have been the cause.

## The median on separate machines

A request at a follower makes five round trips within the site. None was removed:

| round trip | why it stays |
| --- | --- |
| The first commit, by dispatching before it | Members would sign statements that the log may then reject as a conflict, or lose. |
| The second commit, by answering before it | After a leader change, a retry could return other signature bytes (P7). |
| Follower to leader, by redirecting clients | Saves 3 ms for two thirds of the calls, which leaves 95 ms, and a load balancer hides the leader. |

## Can the tests fail?

Without the overdue sets, the two `overdue_requests_of_*` tests sign 205 and 1,377 of 2,000 requests. Without the monitor,
`isolated_gateway_ends_calls_before_their_timeouts` times out. The transport's test only reads the socket option back, because losing
packets needs privileges. The simulator passed 10,000 seeds after these changes.
