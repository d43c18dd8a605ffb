# A client bounds its own work

Problem: K46 and K48. The Rust client sent every call at once. One group's pending requests used all 4,096 streams of a connection, each 429 was repeated until the
call's timeout, so that the offered load grew with the time, and a list put 128 uploads on one uplink.

## Options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| What bounds the calls | One semaphore | A stalled group would hold it. |
| | A limit for each group | Thousands of groups multiply it. |
| | **A group may hold as many permits as are free, and always a few** | Chosen. It is the gateway's rule for credit. A call waits only for its own group, so no rotation is needed. |
| What a permit covers | A request, until its result | A stalled group's requests would stay unsubmitted, although the cluster admits 12,000. |
| | **One call, with separate limits for submissions, repetitions after a 429, polls and key look-ups** | Chosen. While half of the permits are held, a submission asks for no long poll, so its permit returns after the commit. At first only one that had queued did so. The long polls of thousands of light groups then held all permits, and the busy groups' excess timed out unsent, without a 429. |
| Which queued submission is next | The oldest | Under lasting overload each would be sent just before its timeout. |
| | The newest | Chosen at first. It [starved the oldest calls of a closed loop](../bugs/newest-first-starved-a-closed-loop.md). |
| | **The newest, only while the queue would take half of the timeout** | Chosen. Polls go oldest first. |
| The excess | An error at once | It would break a program that starts a large burst and relies on the retries. |
| | **It waits, without a timer or a probe** | Chosen. |
| Streams | One connection and fewer calls than 4,096 | Proxies allow 100 to 128. |
| | **A connection for every 99 calls** | Chosen. Further connections assume HTTP/2, since the library otherwise dials once for each call of a burst. They share one TLS configuration. |
| Uploads | A window of unanswered bytes | An answer waits for the signatures, so a stalled group would look like a slow uplink. |
| | **A permit until the socket has taken the body** | Chosen. It follows the link's rate with no estimate. Up to 1 MiB for each gateway can still be in buffers, so an attempt's timeout allows for that. |

## Measurements

`crates/client/examples/offer_load.rs` calls `Client::sign` over TLS, against the cluster of [wait-under-overload.md](wait-under-overload.md), which signs about 3,150 a second. One run each.

| client | offered | signed/s, from the 10th second on | the rest |
| --- | --- | --- | --- |
| the first version, 4 CPUs, timeout 20 s | 8,500/s for 30 s | 2,650 | 90,185 throttled, 23,573 pending, 298 other timeouts |
| **now** | 8,500/s for 25 s | 3,450 | 65,350 throttled, 20,478 pending |
| now, on 2 CPUs, timeout 12 s | 20,000/s for 15 s | 2,650 | 206,125 timed out without a 429, 28,116 pending |

A pending request was admitted with less time left than the queue's 9 s, mostly when the load ended and the throttled ones got in. The client took 0.6 ms of CPU time for each request of the second row, with a flat profile.
So the third client was itself the limit. The client of 0.4.0 was not run with this program.

Lists are as fast as before: 50,000 lines took 10.9 and 11.4 s, against 12.4 and 11.3 s, and 20,000 requests of Python's `sign_in_order` 5.8 s against 5.7 s.

## What is left

- A repetition or a hedge of an upload takes no permit.
- A list's timeouts start for 32 blocks at once, about 14 MB. So it needs an uplink that carries those within the timeout: 200 kbit/s for 600 s.
- The lab's load generator has its own connections, and none of these limits.
- The Python client has a thread for each call, so its caller sets the number of calls.
