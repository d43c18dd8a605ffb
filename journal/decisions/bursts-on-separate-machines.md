# Releases and restarts on separate machines

**Question.** Where do a release of 500, a release of 10,000 and a mass restart spend their time at full size, and what do the changes for them gain?
One machine of 32 cores cannot answer it: the 15 members of one release would need 30 of its cores, beside the 12 that the wave takes, and its CPUs are saturated throughout a restart.

## Method

`scripts/measure/fleet` ran the full topology on 60 virtual machines (AMD EPYC with IFMA): five gateways of 8 cores, six coordinators of 4, one client of 8, and 48 machines of 2 cores with 52 signers each, on real disks.
Two thirds of the signers were 80 ms away. Traffic passed through tunnels on the machines' own cores, with an MTU of 60,000 and BBR. One tunnel carried 210 MB/s.
Every signature was verified, and the history checker passed in every run. `profile-bursts.py` printed the phases. Times are in milliseconds, and triples are half, 90% and the last.

| case | limit | how it is counted | target |
| --- | --- | --- | --- |
| a release of 500 | 135 | A single request's 91, and 333 shares of 0.22 ms on each member's 2 cores | median 220, slowest 300 |
| a release of 10,000 | 820 | Likewise. The lab's call of 30 MB and its response of 36 MB add 320 in these tunnels, which makes 1,140. | 1,500 |
| added wait after 3 s of downtime | 3,800 | The start, three round trips, and the backlog at capacity | 4,400 |

The first two assume a machine for each member. Here two or three of a group's members often share one, and finish last.

## Where the time went

One run for each column, in the `release` profile, on three different sets of machines. Each cell is the median over the run's releases.

| 500 packages | 0.4.0 | 36d0a069 | 4a690628 | d6c20b49 |
| --- | --- | --- | --- | --- |
| what is new | | [receive windows](receive-windows.md) | [spreading](spreading-a-release.md), [no huge pages](huge-pages.md), [one sync](one-sync-for-a-batch.md) | [larger quanta](member-time-in-a-release.md), pings, [the count of attempts](counting-attempts.md) |
| accepted, half | 24 | 19 | 14 | 17 |
| first attempt starts | 69/100/142 | 57/102/136 | 37/52/62 | 41/56/68 |
| last share arrives | 356/471/493 | 203/246/251 | 185/220/227 | 186/220/223 |
| the winning attempt; 85 for a single request | 225/355/401 | 126/150/163 | 135/157/163 | 122/177/188 |
| **the client has all** | 578 | 331 | 263 | 262 |
| the slowest release | 989 | 493 | 398 | 574 |
| members' machines: user, kernel, disk | 21%, 22%, 5% | 22%, 21%, 3% | 26%, 21%, 2% | 24%, 21%, 3% |

| 10,000 packages | 0.4.0 | 36d0a069 | 4a690628 | d6c20b49 |
| --- | --- | --- | --- | --- |
| accepted, half | 363 | 410 | 292 | 345 |
| first attempt starts | 1,345/1,882/1,994 | 1,067/1,512/1,638 | 893/1,300/1,415 | 814/1,167/1,259 |
| the last is committed | 2,233 | 1,802 | 1,567 | 1,440 |
| **the client has all** | 2,580 | 2,116 | 1,945 | 1,791 |
| members' machines: user, kernel | 32%, 25% | 33%, 25% | 35%, 23% | 34%, 20% |

With 0.4.0 the machines mostly waited: for TCP's window, and for commitments. The restarts' table is in [restart-backlog.md](restart-backlog.md).
d6c20b49 added 5,739 after the coordinators' restart, [a regression](../bugs/lost-coordinators-used-up-the-attempts.md) that only this run and an independent check showed.
A run of 0.4.0 with enlarged kernel buffers is missing here, because its machines were returned before its results had been read.

## Three alternating pairs

176518e8 against 0.4.0, both in the `dist` profile, with seeds 1 to 3. This fourth set of machines was the worst: in the three runs that were examined, the host took 9 to 50% of one gateway's CPU time, and a call of 10,000 took 320 to 720 until its acceptance, with either build.
[Performance](../../docs/performance.md#releases-and-restarts-on-separate-machines) has the figures. **Only the coordinators' restart meets its target.**

- Releases of 500 take 44 to 64% of the time at the median. Each run's slowest had 1.8 to 2.0 attempts for a package, and is no better than with 0.4.0 in two pairs of three.
- Releases of 10,000 gain 2 to 33% at the median, and their slowest is worse in two pairs. From acceptance to the last commit they take 1,100 to 1,580, against 1,550 to 2,190.
- The single requests' p99 and the slowest exclusion scatter with the hosts, and are worse in two pairs. [One machine](guards-after-the-speed-changes.md) points the same way, so a real cost of the count of attempts is likely. It was not traced.

## What stands in the way

| miss | obstacle, and its measurement | second design |
| --- | --- | --- |
| 500, median | Members that share a machine finish at 200 to 275, and the others by 165. All sets are fixed before a distant member has answered. | An even split, and a cautious prior: [worse or equal](spreading-a-release.md), by arithmetic. Fewer needless retries: built, with no gain in time. |
| 500, slowest | A member that pauses or withholds in the middle of a release costs its detection, a round trip, and nearly all shares again. | Pings and batched retries: built, and no better on these machines. Two sets for each package would double the work that already decides the median. |
| 10,000 | The call and its response take 440 to 1,600. The shipped command, which sends parts and asks for no envelopes, [took 1,329](receive-windows.md#the-shipped-client) on one machine. | A streamed response would hide about 300. It was not built: no shipped client would gain, and a proxy cannot repeat a call whose response has begun. |
| the signers' restart | 52 starts share each machine's 2 cores, which are saturated for 1.5 s. | Less work in each start, and the oldest requests first: built, for 60 to 320. |
