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

## Second run, at 7d572bf

It has the [backfill window](backfill-window.md) with a mean baseline, but not its periodic halving, and the [placement](leader-placement.md) that ignores a congested link. The host took 2 to 11% of each gateway's CPU time, and up to 22% of a signer's.

| load | backfill, signed/s | live p50, p99, longest, ms |
| --- | --- | --- |
| 900/s, 15 s | | 247, 315, 355 |
| 900/s beside bulk, 30 s | 8,300; about 13,000 in the second half | 278, 452, 609 |
| the wave beside `sign --from`, with the same faults | **8,500**: 7,500 before the loss, 5,800 during it, 11,000 after it | 307, 1,043, **2,275** |
| `sign --from` alone, directly afterwards | about 25,000, with 16,000 in flight | |

- The leader moved only at the start, at the loss, and 14 s after the return.
- Around the loss, the longest wait was 1,701 ms against a median of 270 before it and 570 during it. The longest of the run, 2,275 ms, was not at the loss, and was not traced.
- A tenth of the releases took over 4 s, in both runs: [those that new clients sent during the loss](../bugs/slow-releases-in-a-region-loss.md).
- The command's peak memory was 185 MiB after 3.2 million lines, and it used 53 µs of CPU for each. The list of 10 million was not run to its end.

## Answer

**No.** The machines can sign 43,000 a second, but beside the wave the window allows 6,000 to 13,000, with every machine at least 58% idle. At that rate the live median is already an eighth higher, which is the window's target.
So the next question is why a backfill at a quarter of the capacity delays live requests at all. Both classes share each link's one TCP stream and the log, and here the tunnels add their own queues. [A later run](what-backfill-delays.md) isolated them.
