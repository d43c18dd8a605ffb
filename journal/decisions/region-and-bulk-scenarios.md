# Scenarios for regions and for a catalogue

**Problem.** The lab knew one site and one priority. It could not show a leader in the wrong region, a new client during a region's loss, or a backfill that delays releases.

**Where the delays are.**

| option | why or why not |
| --- | --- |
| Link rules from time 0 | A rule lists its nodes, so each of 2,500 signers would parse all names again just before each fault. |
| The whole round trip on the dialer's writes, as for distant signers | It is exact only where each answer returns on the link of its question. Gateways also send over each other's links. |
| **Half of the round trip in each direction of the relay** | Chosen. A node gets three numbers on its command line. The relay now uses a timerfd, since a request crosses about eight delayed hops, and tokio rounds each up to a millisecond. |

With one gateway, a floor of 220 ms and a debug build on a busy machine, the median was 14 ms above the floor. That bounds the lab's own error; it was not measured on an idle machine.

**Signers.** With all signers dealt to three regions, a region's loss would take five members of a group on average, and stop many groups whatever the registry does. So only the near third
is in the regions, with at most three members of a group in each.

**Wrong guesses.**

- That the gateway which initializes the cluster leads first. The first leader varied between runs, and with it the median by over 100 ms, so the lab now forces elections.
- That the wait after a region's return can be measured against the median during the fault. A leader that stayed in a degraded region made the figure negative. The baseline is now the floor.

**The catalogue.** Sizes drawn independently from a Zipf distribution over 1 to 100,000 have a mean of 8,300, so a minute at 2,300/s would reach about 17 groups. Sizes by rank, from 100,000 for the first group to 1
for the last, give 4,000 groups about 300,000 statements. A run may still spend most of its time in one group, so it reports how many it reached. A closed loop with large batches leaves a window unfinished at the end,
which would understate a slow build's rate, so the rate counts the time until the last result.

**Measuring 0.3.0.** The nodes need the lab's hooks, and the load generator must fail over with that release's client code. So the lab does not take another release's program. Instead,
`git cherry-pick 94cf736` on `cf0da79` gives that release these scenarios.

**First figures,** from debug builds on four busy cores with 15 to 30 signers, and only as a check of the scenarios: the bulk load repeated 7.4% of its dispatches, and raised the live median from 95 to 675 ms.
The region wave's median was 92 ms above its floor of 200, and the loss of the leader's region added 2.2 s.
