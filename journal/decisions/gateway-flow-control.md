# One queue, credits and a circuit breaker at the gateway

Problem: on 61f9eda, 40 requests of 1 MiB to a group whose members decline stopped every other group. Retries had their own queue, went first, and
filled each coordinator's 8 MiB. With 8,000 such requests pending, members made 1,000 useless shares a second, since coordinators kept retrying
every request that they had ever been sent. 12,000 expired requests each had to visit every coordinator at 100 retries a second.
The replaced dispatcher is in `experiments/retry-budget-dispatch/`.

## Options

Only the chosen ones were built. The others were rejected by working through the cases named.

| question | option | verdict |
| --- | --- | --- |
| What bounds a coordinator's load | One window in the common unit of cost | Four stuck requests of 8 MiB fill a window that suits 2,048 small ones. |
| | Requests and bytes, each shared by the rule "a fraction of what is free" | Chosen. The order of service still uses the one unit. |
| When credit returns | At the hedge timeout, as before | Under overload, timeouts then put more in flight. |
| | At the answer, the cancellation or the end of a lease | Chosen. One request per group runs on for a minute after its lease. Otherwise a group that needs 6 s would never be measured. One per coordinator made 215 attempts in 20 s for a declining group. |
| What opens a circuit | Failures at two coordinators | Two coordinators that restart together would open every circuit. |
| | Timeouts | Overload would open them. |
| | A congestion window per group and coordinator | With a window of 1, a failing request blocks its group while it waits for each coordinator. |
| | Three requests have failed, and so has every coordinator | Chosen. |
| What a success releases | Everything | In a rate-limited group, each success starts hundreds of failures, and younger requests take the tokens. |
| | The two oldest | If the oldest always fail, the rest drain at one per probe. |
| | The two nearest to the signed request | Chosen. |
| Which request probes | Alternately the oldest and a cursor | With an even number of coordinators in rotation, the oldest only ever meets half of them. |
| | By multiples of the golden ratio | Chosen. |
| A budget for hedges | A token bucket | Replaced by a rule without a constant: no hedge while a backlog waits. |

## Results

State machine tests with two modelled coordinators at 80 ms, in virtual time (`crates/gateway/tests/state_machine/isolation.rs`):

| case | result |
| --- | --- |
| 8,000 pending, members decline | under 1,000 dispatches until the circuit opens, then 1 a second |
| the members return | first signature within 1.08 s, all 8,000 within 2.4 s more |
| 12,000 expired, members decline or are silent | all refused between 5 and 10 s after the deadline |
| a release of 500 | in flight at once, over both coordinators |

## Cases and bundles

Open cases were pushed into each signer's send queue, all of them at each reconnect, and a full queue closes the link. Credits in the state
machine would have covered cases, which signers answer, but not bundles, which released signers never acknowledge. So the state machine now names
a stored document, and a task per signer loads and sends one whenever the link has drained. That also took the last disk read off the leader's thread.

## The search for isolation faults

`simulate --isolation` gives one group a random burst, faulty members and a faulty coordinator, and compares the p99 of three other groups with the same members before and after.

| state | seeds that raise it by over half | worst p99, from 86 ms |
| --- | --- | --- |
| this dispatcher, with the coordinator of 61f9eda | 14 of 48 | not signed |
| with the rebuilt coordinator | 6 of 48 | 193 ms |
| with the three changes below, which were not measured apart | 0 of 60 | |

- A group's share grew with the coordinators' credit and their number, so a release had 3,000 requests in flight. It now has 1,024 at most.
- The rule "no hedge behind a backlog" was not enough. When signers are the bottleneck, requests are late long before the credit is used up, and no backlog forms at the leader.
  The hedged requests are now bounded in number, and shared like the credit.
- The model charged half of a round's CPU time on arrival, in arrival order, which real signers avoid by taking turns. It now charges the reply.

With the real state machines, 10 of 15 and six coordinators:

| case | 61f9eda, on real clusters | now, simulated |
| --- | --- | --- |
| 8,000 pending, six members decline | 1,000 useless shares a second at each member | 4,299 attempts in the first 5 s with the warm-up's, then 7 a second |
| members limited to 600 statements a minute | 2 signatures a second | 10.0 a second over a minute |
| 12,000 expired | refused up to 491 s late | within 10 s |

The dispatcher and the circuit breaker have 25 named constants and no token bucket, against 26 and one. That is far from the third that we aimed for.

## Overload

The first version collapsed where 61f9eda did not: 600 signers, four coordinators and three gateways on 8 cores, 1,200 requests a second for 12 s at 80 ms, one run each.

| commit | signed/s | p50; p99, ms | repeated dispatches | attempts per signature | signers' CPU per signature |
| --- | --- | --- | --- | --- | --- |
| 61f9eda | 1,179 | 126; 195 | 44 | 1.02 | 4.0 ms |
| 8c212d4 | 677 | 4,389; 12,830 | 9,057 | 1.47 | |
| a3b61c7 | 1,106 | 522; 1,018 | 1,177 | 1.02 | 4.8 ms |

Four mistakes were fixed between the last two, beside changes to signers and coordinators, and not measured apart:

- We had dropped the total window, trusting the coordinators' credits. But they share the signers, so the credits added up to seconds of queueing. The window is back. It now grows with the rate
  of results, since a fixed 2,048 would cap the cluster at 10,000 a second at 200 ms. A group's third of it replaced the limit of 1,024.
- A report of silent members sent the request to the next coordinator outside the bound on hedges.
- A starved coordinator counted as lost after 60 ms, and all its requests were repeated. The timeout is now at least half the median latency.
- A new leader waited 20 ms for retained work, however much was at stake.

That machine is still past its capacity, because signers now cost more, but it no longer loses throughput to repeated work.

## Exclusions

A case used to take two of 200 tokens a second, and its judgement blocked the leader's task. Judgements now run on other threads, 250 cases are sent a second, and of several cases about one member only the first is sent at once.
`many-cheaters --duration-s 12` on the full topology and one 32-core machine, at a3b61c7, one run each:

| covering sets | exclusions | p50; p99 to the exclusion, ms | most verifications in a second |
| --- | --- | --- | --- |
| the default | 169 | 528; 811 | 3,182 |
| never | 136 | 281; 513 | 2,654 |

## Large releases

A release of 10,000 still misses its 2.5 s: 9.7 s beside 900 requests a second on the full topology at a3b61c7, one run. With 600 signers on 8 cores it took 6.5 s without one repeated dispatch, and at 5.2 ms per signature
that is all of the machine's CPU. The run on 32 cores was not profiled. A group's window of 682 would allow 4,000 a second at the 170 ms that other requests took meanwhile.
