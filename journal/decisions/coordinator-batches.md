# Classes and batches in the coordinator

**Problem.** A release of 500 packages took 6 to 10 times its floor, most of the slowest single requests overlapped one, and a bulk signature cost the coordinator 0.37 to 0.48 ms against a roofline of 0.13.

All runs are single ones on a Zen 5 that compilers shared, with the signers' data in RAM, and other roles changed between them. So only counts and CPU times compare well.
The *small wave* is `wave` with 750 signers and 270 requests/s on 12 CPUs, and ten releases of 500.

## What the traces showed

We joined each package with its attempt and envelope records. In the small wave before any change, the median release took 358 ms.

| guess | finding |
| --- | --- |
| Ten members do all the work | Wrong. Near members signed about 430 packages and distant ones 320, and all finished together. |
| Retries | None in ten releases without a stall. With a paused member, the retry waited for the allowance of its whole queue: 430 ms at full size. |
| Pools that double | Secondary. With four coordinators the standing pools hold a release. With two, half of it waits a round trip. |
| Signers' CPU time | The cause. A member needed 270 ms for its 400 shares. |

So the coordinator's changes alone gained nothing there (384 ms). With the signer's batches the median was 314 ms.

## Design

| option | verdict |
| --- | --- |
| One attempt for a whole batch, with one timer | Not built. P4 counts attempts for each request, and every failure would split the batch. The state machine is about 15% of a coordinator that is 11% of a bulk signature. |
| One selection, job and message for 32 rounds, which stay separate attempts | Chosen. A reply no longer moves the round's timer, and small packages skip the accounting of transfers. |
| State machines that know each link's version | Rejected. The link table rewrites a batch for a peer of 0.3.0. |

`bulk` with 15 signers on 12 CPUs then took 0.161 ms of the coordinators for a signature, with the batched cryptography. The rest above the roofline is the allocator (10%; a round still makes about a dozen allocations), copies (5%) and cache misses on attempts.

With 100 groups waiting for the same pools, each reply woke all of them, and a model of 10,000 requests ran for over four minutes. A freed commitment now wakes one group, and the next only if that one used it.

## A stalled member of a release

Once all but two members have answered a round, the rest get only as much queueing as the others have shown. In the model, that takes a release with a silent member from 296 ms to under 230, and one whose member pauses midway from 527 to 202.
At full size, the retries of such a release started at 272 ms in place of 429. The price is needless retries on a saturated machine: up to 19% of a release's packages, and none in most.
Twice that allowance took the second case to 261 ms, and was not measured on real processes.

## Priority of the signers' threads

Once signers used all cores for a release, they starved the gateways on the same machine. In `large-release` on 12 CPUs, other groups' p99 during a release was 230 ms before, 430 to 505 with workers of normal priority, and 240 with a lower one.
The 10,000 packages took 3.8 s before and 2.3 to 2.6 s after, with all 12 CPUs busy.

## What remains

In `zone-loss-wave` at full size, beside 10 to 16 cores of compilers, releases took 250 to 570 ms and the p99 was 187 and 207 ms in two runs. The best release spent 30 ms before its first attempt, 110 in the signers, 80 in the network and 25 on the way back.
Three in five of the slowest 1% arrive in the 400 ms after the zone's return, when a release arrives too, and they wait in the gateways: before their first attempt, or after their last share.

## Restarts

With all coordinators down for 3 s beside 1,200 signers, the longest wait was 6.4 s. A new coordinator reported every request as blocked until its signers had connected. It now takes none until then, which a rolling restart needs too.
By itself that gained nothing for a restart of all (6.2 and 6.9 s): the 12 CPUs are saturated for 3 s by handshakes and the backlog. With cheaper signers, the new dispatcher and 900 signers it was 5.1 s, the downtime and 1.9 s.
