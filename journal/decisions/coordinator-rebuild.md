# Rebuilding the coordinator

## Problem

`Coordinator` had 35 fields, which `impl` blocks in 11 files all reached into, and it asserted nothing. Each past miss had added a
mechanism: four queue classes, seven token buckets, three check queues with their own limits, and deadlines that moved with a member's replies.
The last let a member stretch its timeout from 97 ms to 30 s by answering old pings.

## What replaced what

| before | now |
| --- | --- |
| Retry, fallback, normal and backfill queues; buckets for retries, fallbacks and probes; a limit on live attempts | One fair queue, bounded by the leader's credit. A retry goes first in its group, and costs that group's turn. |
| A request state with four values, and counters of live attempts in three places | A request is queued or not. Any event that may matter queues it, and the scheduler derives the rest from its attempts. |
| A window in packages, two reserves and a pool | The pool is the window. |
| Windowed minima, a percentile margin, moving deadlines | The shared estimator, and timeouts whose bounds are fixed at selection. |
| Checks that held copies of their rounds, were dropped from full queues and were queued again | A check is a round counter in one of three priorities. The attempt stays until it is checked. |
| A proven cheater counts as four failures | It ranks after the members that have not failed, and before those that have. |

The old code is in `experiments/predicting-coordinator`.

## What the old tests caught

The limits of the old tests were kept. The first version failed seven, of which two described dropped checks. The others, and their sequels:

- **Capping a timeout at that of the t-th fastest member** never signed with five fast adversaries and an honest member 3 s away. The
  slow members timed out in every attempt, and took turns with the adversaries. The cap now ignores members that have failed the request,
  and a late share takes its failure back.
- **Pools that only doubled when empty** took over 320 ms for a burst of 500 from 16 commitments. They now count the group's queue.
- **Pools of up to 512** then delayed another group by over 100 ms behind a release, and kept too many attempts of a stuck group. The limit
  is now the bandwidth-delay product.
- **The plain outlier threshold as the margin** gave 1.15 attempts per request under exponential delays with a mean of 100 ms, against a
  limit of 1.10. The retry budget had hidden that. The margin is now 1.5 times the threshold.

## What real machines caught

We believed that an adaptive margin made a retry budget unnecessary, and that one fixed timeout would do. Both were wrong.

| observation | cause | change | afterwards |
| --- | --- | --- | --- |
| At 9,000/s on separate machines, 44% of requests were retried, and 5% were reported as blocked. | Signers that share a disk stall together and briefly, which moves no median. | Retries for overdue members have a budget again. Such members get one backoff before the gateway is told. | 8% and none |
| With back-to-back releases and no faults, 38% were retried. | A signer serves several coordinators, so its queue moved several times slower than allowed. | A queued package may wait up to a second fixed bound while its signer keeps sending shares. | 13% in a similar overload on a smaller machine; 0.1% with one release of 10,000 |
| A backlog of nine 8 MiB requests took 30 to 60 s and 3 to 6 attempts each, and delayed small ones. | Found by reading: timeouts counted each link's bytes, but all copies share one uplink. | Bytes in transfer are bounded, and count in timeouts and in the retry budget. | One attempt each in the model. |

The crate now has about 40 constants where it had 75, and four token buckets. It is a tenth longer, with the leader changes below.

## Leader changes

Coordinators dropped all requests at each new term. They now keep them, and the last two seconds of results. A restored registry can
reuse a request id for another statement, so a result or a running request matches a dispatch only if the authorization does too.

The heartbeat says whether any signer answers. Inferring that from timeouts of requests was rejected: one silent group would
take a coordinator out of service for all groups. After 60 ms without any message, a coordinator instead pings one signer after another.
