# The gateway's threads

Problem: a gateway ran up to ten runtimes, and three gateways switched threads 31 times per signature at 900 requests/s. Streams beyond 128 of one HTTP/2
connection ran on the runtime of the leader's task, so under overload that task queued behind thousands of calls.

## The HTTP executor

Three gateways, two coordinators and 15 signers on one machine of 8 cores, over HTTP/2. Each cell has the three gateways' CPU time and voluntary context switches
per signature, from each thread's `schedstat` and `status` over 5 s, in three alternating runs. At 2,000/s the machine is saturated.

| where calls run | 900/s: µs | switches | 2,000/s: µs | switches |
| --- | --- | --- | --- | --- |
| a thread for each connection (`experiments/connection-threads`) | 2,032, 1,901, 1,922 | 19.9, 21.3, 21.9 | 689, 649, 657 | 3.4, 3.0, 2.8 |
| **one work-stealing runtime for the API** | 2,050, 1,894, 1,940 | 23.2, 25.9, 23.7 | 715, 667, 625 | 3.5, 5.0, 3.0 |
| the runtime of the links and the leader's task | 1,999, 2,006, 1,964 | 17.9, 21.0, 19.4 | 654, 646, 643 | 2.8, 3.3, 2.8 |

The 14% that `gateway-cpu.md` found for the first row did not reappear. It saves three switches and no CPU time that these runs can show, and at 2,000/s over a third of the HTTP work had already
overflowed to the leader's runtime. The second row is the only one in which calls cannot queue ahead of the leader's task, and it needs no executor of ours.
