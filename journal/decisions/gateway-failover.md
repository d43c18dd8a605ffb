# The gateway's part in a fast failover

Problem: on 61f9eda a silent coordinator took 400 ms to notice, and a new leader started knowing nothing: it loaded every pending request, sent some
to coordinators that had died with the old leader, and had all of them signed again. A leader that was cut off together with one coordinator never gave way.

## Starting a term

| option | verdict |
| --- | --- |
| Load the pending requests in chunks, and dispatch between them | Not built. Results and retained requests would arrive for requests that are not loaded yet. |
| Followers run the state machine without outputs | Chosen. They read the store's events when a heartbeat wakes them anyway. |

## Silence

| option | verdict |
| --- | --- |
| A timer per coordinator | After the gateway's own pause all have expired, and the first coordinator to be read gets everything again. |
| A clock that advances by at most one heartbeat interval per message of any coordinator | Chosen. It needs no timer, and when all are silent none is blamed. |

The timeout is the outlier threshold of the last 32 gaps between heartbeats, and at least 60 ms. A false alarm cancels nothing.

## Slow coordinators

The two earlier rules, probation for late results and a penalty for slow ones, are now one: the rate of outliers against the other coordinators' rate.
Comparing median latencies was rejected, because packet loss delays a minority of results and leaves the median alone. Ending a demotion after three good probes was
rejected too: a coordinator that delays 30% of its results passes a third of the time. Only one request per group and coordinator is rated at a time, so that one paused member under a
release demotes nobody.

Rates of outliers alone were a wrong guess. On a nearly saturated machine (300 signers on 8 cores, p50 104 ms, p99 192 ms), a coordinator with 100 ms of delay raised the p99 to 214 ms even after the first second.
In a model with 60 ms of jitter it kept 687 of 2,000 requests, since no single result was an outlier. A result now also counts as late when it and its coordinator's median exceed the
threshold of all the medians, which leaves it under 20.

## Returning coordinators

The first version gave a coordinator its full share as soon as it was heard again, while its signers were still reconnecting. On the full topology a restart added 797 ms.

| option | verdict |
| --- | --- |
| Single real requests as probes, as before | Each late probe waits for its hedge, about 270 ms, which alone exceeds the target. |
| Wait until it reports nearly as many signers as the others | One coordinator that lies about its count could push out the rest. |
| Copies of requests, one at a time, until about 20 are punctual | Chosen, for slow coordinators too. |

Its gain on real clusters is not established. In `zone-failover` with 600 signers on 8 cores, the longest wait after a zone's restart was 625 ms without it and 1,874 ms with it, in a run with further changes of leader.
After the fix to handovers below it was 257 ms. Those are single runs on a machine that the restart itself saturates.

## The burst after an election

A timeline of attempts per 50 ms showed that the election is only half of the wait. The backlog went to one coordinator, with three covering sets for each request, took up to 250 ms, and got that coordinator
demoted. Now requests go without covering sets while 16 or more groups are waiting, and only the first request of a batch rates its coordinator.

`zone-failover --signers 600 --groups 1000 --rate 200 --duration-s 27` on 8 cores, alternating. The first "after" row has only the first change. Times are in ms, for the zone cut, paused and killed.

| | longest added wait | of which until the election | demotions |
| --- | --- | --- | --- |
| before | 502, 263, 390 | 226, 159, 165 | 5 |
| after | 188, 173, 198 | 86, 90, 48 | 2 |
| after | 221, 206, 417 | 142, 128, 126 | 0 |
| before | 147, 173, 312 | 64, 85, 115 | 1 |
| after | 162, 173, 208 | 59, 99, 167 | 0 |
| before | 293, 174, 504 | 146, 87, 195 | 1 |

The median of the part after the election fell from 147 to 83 ms, and the ranges overlap. On the full topology at 900 a second, one run before these changes had 576, 489 and 893 ms, on a machine
whose median without faults was already 126 ms. Two of those three came at the zone's return.

## Partitions

| option | verdict |
| --- | --- |
| Each gateway reports a level of fitness | The right leader is the one that hears a particular coordinator or member, and such sets have no order. |
| Rotate the leadership while anything is stalled | One group with six members down would rotate it forever. |
| Followers report the sets, and the leader takes the next candidate in cyclic order | Chosen. A gateway that reaches everything needed is a candidate of all others, so the rotation stops there. |

A member or coordinator that connects only to followers can still cause handovers, but only while a group is stalled, and ever more rarely.

A quarter of the simulator's seeds now cut 30, 60 or 90% of all links for good, sparing one gateway, one honest coordinator and t members per group. Before coordinators sent heartbeats to
followers, so that no follower could report one, 93 of 498 such seeds left a request pending.
Then 7 of 989 still did. Followers reported only coordinators with ready signers, but a signer becomes ready only after it has heard from a leader, and
the leader reached neither. Followers now report every coordinator that they hear.

The leader first counted a coordinator as lacking after the same 60 ms. Under overload it reads later than its idle followers, and it handed over 28 times in 118 s, each time to a
successor with the same load. It now takes a second of silence. So a leader that loses only its coordinators, and not its followers, costs a second.

Followers first reported every signer to which they had an open link. When a machine with 30 of 150 signers lost power, the leader wrote to them and got resets, while the followers' idle links stayed open.
The leadership moved three times in 3.2 s, each successor discovering the resets in turn, and the handover backoff rose for nothing.

| option | verdict |
| --- | --- |
| A longer confirmation time | A half-open link can last 100 s, and every needed handover would wait as long. |
| Followers write to the link, or use TCP keepalive | That provokes a reset from a host that is back, but takes 15 s for one that is still down. |
| Signers send heartbeats to every gateway | 12,500 messages a second at all times, for a rare event. |
| Followers ping the signers that the leader's view lists as offline, and report those that answer | Chosen. It adds a round trip to a needed handover. |

A signer of 0.1.0 has no message that it answers to a follower. It gets the first option, since a leader that lacks a running signer's link only delays that signer's first signature and its answers to cases.

Searches of 100,000 seeds (`simulator.md`) found two ways in which a needed handover never came.

- The cause had to last without interruption, for up to 10 s. Over a link with 100 ms of jitter, 4 to 9% of the gaps between heartbeats exceeded 60 ms, so the follower kept dropping the coordinator from its
  report. Time without the cause is now subtracted. A longer timeout at the follower was rejected: it would report a dead coordinator for as long, and cause needless handovers.
- Two gateways each reached one coordinator and no signer. "No coordinator with signers" was due after 75 ms and named only the other of the two, so they exchanged the leadership about 1,780 times and skipped the third.
  The successor now comes from the candidates of all stalls, and from followers whose further links are not confirmed yet, since pongs take longer than those 75 ms. That can cost one further handover.

## Handovers that signing needs

The backoff between handovers, 1 to 32 s, stopped all signing for 3.4 s in the [independent check](independent-check.md).

| option | verdict |
| --- | --- |
| No backoff for a leader that signs nothing | If no gateway can sign, they would exchange the leadership ten times a second. |
| Reset the backoff when a handover has helped | A member could stall its group and release it in turn. |
| A 32nd of the backoff for a leader that was removed, has no coordinator, or has had no signature for a second | Chosen. The wait is at most 1 s. One stalled group beside working ones can still wait 32 s, after six handovers in a series. |

The second of silence before a leader lacks its coordinators was meant for a leader with a backlog. One that has read no coordinator's message since its last comparison has none,
and now uses the followers' timeout. In one run on the full topology at 900/s, it handed over 147 ms after the cut, and the longest added wait was 346 ms. The independent check had gaps of 1.1 to 1.4 s.
Overload was not run again with this rule.

A leader that reaches coordinators but no signer needed no change. Once six restarted members stall a group, it hands over (`signers_restart_while_the_leader_is_cut_off_from_them`).
By the code, it first needs up to 35 s to notice that its idle links are dead.
