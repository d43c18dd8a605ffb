# Counting a request's attempts across coordinators

## Problem

P4 allows a cheater three attempts. [Two earlier fixes](../bugs/attempts-across-coordinators.md) each added a local reason to omit it, and each left a time in which a further coordinator knew nothing.
That time grows with the number of groups, since proofs queue behind a fixed budget. No rule that waits for a proof can work, so the count has to cover *unverified* attempts: those in which a member's share is missing, unchecked or invalid.

Three things constrain it. A hedge or failover must not wait for the coordinator that it replaces. A coordinator may lie. And an ordinary request should cost no message.

## Options

| option | outcome |
| --- | --- |
| `Blocked` names its suspects, and the leader holds the request | Not built. It misses hedges, which cause the second attempt under load, and a slow cheater, which nobody suspects yet. |
| Coordinators broadcast their counts | Not built. Two that hold the request can each spend the last attempt. |
| A permit for every attempt | Not built. It adds a round trip to each retry, and stops attempts during an election. |
| The first dispatch owns two attempts, and each later one needs a permit | Chosen. |
| The same, with covering sets limited to two for each member | Not built. After three sets of 10 of 15 every member has two, so no set could cover a late member. The coordinator announces a third set instead. |

## What the simulator found

The history checker counted only the attempts after f + 1 accusations, or those of one dispatch for which another set existed. It now counts all, unless a fault may have hidden them.
The ordinary seeds rarely need the cheater, so `simulate --needed-cheater` does, with 2 to 12 coordinators, slow shares, checks and commits, and leader changes.

| version | failing seeds | cause |
| --- | --- | --- |
| The final version, with a leader that sends no permits | 62 of 100, with up to 15 spoiled attempts | Each coordinator counts alone. |
| Permits | 49 of 300 | Three covering sets and a hedge. A new leader permitted attempts before all reports had arrived. Some had a cheater that was over 5 s late, which later seeds leave out. |
| Third sets are announced, and a new leader waits for the reports of a request that any report names | 9 of 300, and 41 of 1,000 | It dispatched a request as a first one before any report had named it. |
| Followers are told which requests may have three attempts | 12 of 1,000 | A follower heard that before it had applied the acceptance. With delays of up to 200 ms, a hedge crossed the announcement, and jitter made coordinators seem silent. One seed took a cheater because honest members had reached the limit. |
| Early ids are kept, and a hedge waits two round trips to its coordinator | 0 of 1,500 | Links above 50 ms now count as a fault, so the jitter and the crossing remain gaps. |

Making every inherited request wait for all reports would have been simpler than telling the followers. It would add the farthest coordinator's round trip to each change of leader.

## What cannot be bounded

**A coordinator that falls silent.** It may have started an attempt or none, and the leader sees the same. P2 needs a further dispatch in the second case, so each such coordinator can add a spoiled attempt in the first.
Counting it as two would stop the second failover of a request, as when a region with two coordinators is lost. So it counts as one for 5 s, and [all such coordinators as two](../bugs/lost-coordinators-used-up-the-attempts.md).

**A cheater that withholds its shares.** Suppose that other coordinators report three unanswered packages. If they lie and the member is honest, P2 needs a fourth attempt within some time T.
If they are honest, the member can answer all four after T. Asking the member does not help, since both kinds deny having packages. So T is a trade, and 5 s is what a coordinator that drops a request can already cost.
The extra permit goes only to a coordinator that has no unanswered package there itself, and never covers a member with an open or recent case. Such a member is no honest one, and could stop the request by silence anyway.
That is what makes a backlog of any length safe: as long as the cheater's proofs keep arriving, the reports about it stay binding.

Both are the known issue K69. In neither has any member seen an invalid share yet.

## Results

Each group has 3 of 4, one retired member and the cheater, and gets one request. All nodes ran on one busy machine, in a development build, once for each row.

| groups | coordinators | CPUs | requests with 1, 2, 3 and more spoiled attempts | last exclusion | most verifications a second |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 2, with a leader change | 4 | 3,982, 18, 0, 0 | 13 s | 3,889 |
| 4,000, as backfill | 6, with a leader change | 4 | 3,821, 179, 0, 0 | 10 s | 3,589 |
| 12,000, before the hold | 12 | 4 | 9,906, 2,049, 44, 1 | 138 s | 3,239 |
| 12,000 | 12 | 32 | 11,848, 152, 0, 0 | 19 s | 6,263 |
| 12,000 | 4 | 32 | 11,930, 70, 0, 0 | 16 s | 6,103 |
| 600 of 43 of 64 | 4 | 32 | 592, 8, 0, 0 | 11 s | 3,989 |
| 1,000 | 4, of which one runs 0.3.0 and one 0.4.0 | 4 | 948, 50, 2, 0 | 4 s | 3,598 |

The one fourth attempt was not traced. Starved coordinators that seemed silent would explain it, so claims about a convicted member now count in full whatever their sender's health.
The *hold* keeps a request at the leader while its needed cheater's proof is queued. Without it, each coordinator got the request only to be denied a permit. Its gain was not measured by itself.

## Costs

- A retry of a hedged or failed-over request waits one round trip to the leader. Its first attempt waits for nothing.
- A member's third attempt at one coordinator waits for the check of an earlier share, where the fourth did.
- If three attempts await a needed member at coordinators whose links to it are silently broken, a further coordinator [waits for one backoff](../bugs/cut-coordinators-withheld-the-permit.md). A coordinator that lies can make it wait 5 s.
- A batch from which a shadow request is copied gets no covering sets.
- A member that drops two packages of a request without ending its link gets no third from that coordinator for 120 s. An honest signer answers every package.

Two leads needed no change. A stopping coordinator already waits for its checks and transcripts. The ban that `open_case` looks for matches only the keys of release 0.2.0, by design, as its command's comment says.

## An earlier script

An earlier independent script expects at most 250 cases a second, also in its groups of three members. It now fails, as does its control: a signer judged 1,500 cases in 2.1 s after it connected, and in 3.3 s while connected.
The limit now counts the members' verifications, 3,750 a second, which allows 1,250 such cases. A connecting signer's cases still pass through that budget.
