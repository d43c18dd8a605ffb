# The backlog of a mass restart

**Problem.** After 3 s without coordinators, or without a third of the signers, the added wait was 4.9 to 5.8 s on separate machines, against a limit of 3.8 s. [The earlier trace](mass-restarts.md) blamed one machine's CPUs, but five times the cores did not help.

The limit is the downtime and 0.8 s: the start, three round trips for the links, and the backlog at capacity. The runs on 60 machines have the full topology at 900 requests/s, with 52 signers on each machine of 2 cores, and IFMA. Each figure is from one run.

## Where the time went

In milliseconds from the restart. Half, 90% and the last refer to the requests that were waiting then.

| | 0.4.0 | at 36d0a069 | at 4a690628 |
| --- | --- | --- | --- |
| **All coordinators:** added wait | 5,387 | 4,138 | 3,937 |
| the first and the last has loaded its manifest | 344; 595 | 126; 310 | 103; 229 |
| signed: half, 90%, the last | 1,734; 2,465; 2,902 | 1,004; 1,242; 1,371 | 943; 1,127; 1,237 |
| attempts in the first 3 s | 18,172 | 9,788 | 10,798 |
| median attempt at the peak | 777 | 170 | 177 |
| signers' machines at the peak: user, kernel | 46%, 38% | 43%, 42% | 45%, 39% |
| **A third of the signers:** added wait | 4,932 | 4,760 | 4,406 |
| signed: half, 90%, the last | 1,320; 1,802; 2,200 | 1,098; 1,554; 1,889 | 998; 1,382; 1,624 |

The machines were busy in both cases, and in the first mostly with repeated work. The last requests were those of the busiest groups, whose members had the longest queues.
In the second, the restarted signers fill 16 machines. Their starts saturate those for over a second, and the last requests belong to groups that need the last signers to start.

## The leader sent the backlog three times

A new link counted as having signers until its first status. So each coordinator got the whole window of 2,048 requests, reported no signers, and had them moved to the next, while it kept its copies.
Requests that no further coordinator could take were suspended, and suspended ones are hedged without a limit. Once the signers were back, all copies ran.
Afterwards the first coordinator with a result had the others demoted, or was the only nearest one, because a first ping measures the queue of the handshakes.

| option | verdict |
| --- | --- |
| Dispatch early in equal parts, without copies | Not built. It needs exceptions in hedges, leases, ratings and latency samples, and a coordinator that never gets signers holds its part. |
| Dispatch nothing until a coordinator has signers | Not built. A cluster with many dead groups would wait out the warm-up, and no request could be refused for its deadline. |
| **64 requests until then, and then an equal part** | Chosen. For 2 s from the first one's report, all count as nearest and none is demoted for its return. |

Two first versions failed existing tests. One limited every link before its first status, also those that a new leader inherits. The other suspended the retries that found no room at a starting coordinator.

## Each change by itself

| change | gain |
| --- | --- |
| The division of the backlog | First attempts for about 3,500 requests fell from 8,900 to 4,000, with 800 signers on one machine. |
| The port is bound before the manifest is loaded | Refused dials in the first 0.4 s fell from 6,571 to 6 in those runs. The dial and the first round trip overlap with the load. |
| The lab parses no second copy of the manifest before a node starts | This changes the measurement, and not the product. With the previous row, coordinators were up 220 to 290 ms sooner on separate machines. |
| Those three together | 4,568 to 4,064 ms on one machine, and the table's second column. They were not timed apart. |
| A signer skips the header file's unwritten slots | About 9 of the 34 ms of CPU time of its start and first second. With the lab's change it takes 21 ms. |
| A handshake's answers carry its acknowledgements | 8 packets in place of 11 up to the first message. On those machines a refused dial, which is two packets, costs 0.8 ms. It was not timed apart. |
| A returning group's oldest 16 requests are released at once | At 36d0a069 the slowest request started 370 ms after younger ones of its group. It is in none of the runs above. |

The full topology on one machine of 32 cores added 4,488 and 3,929 ms at 4a690628. Earlier entries have 6 to 10 s for both, on other hosts.

**Wrong guesses.** Filling the pools was suspected, but a new link gets only 16 commitments, and its next step comes after a second. Cold caches did not show in the profiles.
Refused dials keep the signers' machines 60% busy during the outage, but they now end when the port is bound, so their rate stayed.

## What stands in the way

A restarted signer takes about 40 ms of CPU time on those machines, and 52 of them share 2 cores. The shares that they make meanwhile are about a tenth of that, and a third of those are retries and extra sets.
No function has over a tenth of a start: 2.4 ms are nonces, 6 ms the kernel without a tunnel, and the rest the manifest, the key shares and eleven handshakes.
Dialing the last known leader first, and the other gateways later, would save four of those. It was not built: a wrong guess delays the start, and the signer's checkpoint would reach the others late.

## The first start, and the idle cluster

With five gateways, six coordinators and delays, 2,500 signers were ready after 8.2 to 8.6 s in three runs. Release 0.4.0 took 13 to 18 s on another host. Gateways bind early too, so no signer keeps dialing while they validate the manifest.

With 250 signers, the idle cluster of 0.4.0 exceeded that of 0.3.0 by a constant 0.09 cores, while the gateways ping each coordinator 20 times a second, and by the pools' growth in a link's first 35 s. The pings choose the coordinator and detect a lost region, so they stay.
Most of the time in both releases is the signers' wake-ups, and two changes reduce those from 3.5 a second, with 800 signers, to 1.8 with 2,500. They were measured together.

- The poll of the approvals uses a timerfd. tokio's timing wheel woke the process twice for each.
- The links of one dialer group send their heartbeats together. No interval has changed.

| `footprint`, one run each on one host | cores | signers' part | wake-ups of signers a second | kB/s |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1.16 | 0.85 to 0.95 | 15,000 | 700 to 810 |
| af31a2a7 | 0.87 | 0.36 to 0.52 | 4,300 to 7,800 | 730 to 1,000 |

The ranges are over three intervals of 6 s. The first has the last checkpoints of the load.
