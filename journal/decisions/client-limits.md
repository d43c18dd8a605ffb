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
| | **The newest** | Chosen. A finite burst ends at the same time in either order. Polls go oldest first. |
| The excess | An error at once | It would break a program that starts a large burst and relies on the retries. |
| | **It waits, without a timer or a probe** | Chosen. |
| Streams | One connection and fewer calls than 4,096 | Proxies allow 100 to 128. |
| | **A connection for every 99 calls** | Chosen. Further connections assume HTTP/2, since the library otherwise dials once for each call of a burst. They share one TLS configuration. |
| Uploads | A window of unanswered bytes | An answer waits for the signatures, so a stalled group would look like a slow uplink. |
| | **A permit until the socket has taken the body** | Chosen. It follows the link's rate with no estimate. Up to 1 MiB for each gateway can still be in buffers, so an attempt's timeout allows for that. |

## What is left

- A repetition or a hedge of an upload takes no permit.
- A list's timeouts start for 32 blocks at once, about 14 MB. So it needs an uplink that carries those within the timeout: 200 kbit/s for 600 s.
- The Python client has a thread for each call, so its caller sets the number of calls.
