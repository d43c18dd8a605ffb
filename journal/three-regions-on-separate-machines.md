# Three regions on separate machines

**Question.** Do five gateways and 15 signers that are in every group hold 20,000 backfill signatures a second beside the wave, across a region's loss? What stops them at 40,000?
At about 1.5 ms of CPU for a signature, those rates need 30 and 60 cores for the nodes alone, so one machine of 32 cannot answer it.

## Method

27 virtual machines of 8 cores (AMD Zen 4, with IFMA), built in the `release` profile: five gateways as 2 + 2 + 1, two coordinators in each region, 15 signers on real disks, and the load in region 1. The regions are 90 (0 to 1), 140 (0 to 2) and 60 ms (1 to 2)
apart. Ten signers are 80 ms from every region, and five are in the regions. There are 4,000 groups of 10-of-15. Traffic passes through tunnels that use the machines' own cores, with an MTU of 60,000 bytes.

Every client verified every signature. The nodes kept no records, so the history checker did not run. Each figure is from one run.

## First run, at 4b2b9cd

The host took 54% of gateway-0's CPU time, 12% and 19% of the two in region 1, and up to 47% of a signer's.

| load | backfill, signed/s | live p50, p99, longest, ms |
| --- | --- | --- |
| bulk, 30,000 in flight, 30 s | 32,100 | |
| bulk, 60,000 in flight, 45 s | 43,100 | |
| 900/s with releases, 20 s | | 228, 318, 539 |
| 900/s beside bulk, 28 s | **3,800** | 235, 420, 567 |
| the wave beside `sign --from`, 300 s, with a cheater in every group, a paused signer, and region 1 cut off for 60 s | **2,800** | 263, 922, **3,269** |

Alone, the rate follows the requests in flight, since each takes a second; at 32,000/s the signers were half idle and the leader's thread was 48% busy.

Three things showed only here:

- **The backfill window collapsed beside live traffic,** with the signers 85% idle. The live latency wanders by more than the window's target whatever the backfill does.
- **The leader moved nine times in five minutes** between the two gateways of one region. Whichever led rated itself about 60 ms worse than the other.
- **The region's loss added 2.7 s,** although a new leader stood after 0.7 s. The majority then needed gateway-0, which had been up to 27 s behind.
