# What limits the rate

Problem: on separate machines at 9,000 requests/s, `80ba604` had a p99 of 386 ms against 172 ms for release 0.1.0, and its gateways took 0.82 of the release's
CPU time where T4 asks for 0.5. Nobody had profiled the ceiling. We expected the single log, and that was wrong.

## Roofline and counts

Five gateways, two coordinators and 30 signers on 24 CPUs of one Xeon with IFMA, at 9,000/s. The groups are 2-of-3 (`init --threshold 2 --members 3`), so signers
cost little. For a gateway that changes only the number of header reports. The mean payload is 2.1 KB. Counts are per signature, from `schedstat`, `/proc/PID/io` and
`perf stat`; the virtual machine has no cycle counter. The floors are estimates for one commit every 3 ms.

| | floor | before | after |
| --- | --- | --- | --- |
| a follower: CPU, µs | 45 | 117 to 127 | 97 |
| system calls | 0.7 | 1.8 to 2.0 | 1.4 |
| wake-ups | 0.3 | 0.6 to 0.9 | 0.45 |
| KB written, as the kernel accounts them | 5 | 20 to 29 | 15 |
| the leader: CPU, µs | 70 | 196 to 214 | 174 |
| system calls | 1.2 | 3.5 to 3.7 | 2.9 |
| wake-ups | 0.5 | 0.8 to 1.3 | 0.7 |
| the coordinators, for two members: CPU, µs | 90 | 236 to 249 | 240 |
| system calls | 1 | 2.9 to 3.3 | 3.4 |

On separate machines with 10-of-15, the leader sends 15 KB per signature where five copies of the payload are 10.5 KB. A follower sends 1.5 KB, and the coordinators
about 35 KB for ten copies. Copied bytes were not counted; `memmove` has 4% of the gateways' profile. The allocator has 13%, the kernel 12%, and no function of ours has 1%.

## Each change by itself

The same cluster, one run of 7 s for each row. Compare within a series. The gateways' CPU time is the sum over all five.

| series | change | gateways, µs | p50, ms | verdict |
| --- | --- | --- | --- | --- |
| 1 | none | 711 | 17 | |
| 1 | **mimalloc** | 665 | 15 | Kept. |
| 1 | and a pause of up to 2 ms, or 4 ms, that the running commit's end cuts short | 617, 598 | 13, 13 | Rejected: a fast disk ends the pause early, and it judges load by the commands in flight, which distant gateways have at any rate. |
| 1 | and HTTP threads that sleep 1 ms before they park | 576 | 15 | Rejected: 4% for a blocked thread. |
| 2 | mimalloc | 715 | 13 | |
| 2 | **and at least 3 ms between commits** | 566 | 19 | Kept. |
| 2 | and 6 ms | 526 | 24 | Rejected: 7% for another 5 ms. |
| 3 | none, two runs on a busier host | 720, 664 | 47, 82 | |
| 3 | both kept changes, alternating with those | 562, 563 | 31, 30 | |

`experiments/gateway-batching` has the two rejected patches of series 1.

**mimalloc** had been rejected three times, last because it adds 9 MB to a signer. The program now selects it by role. It doubles a gateway's heap, from 90 to 170 MB on a follower
and from 125 to 240 MB on the leader, and raises a coordinator's from 33 to 85 MB. The coordinators' gain, 3% in series 1, is within the noise.

**The interval** returns to a rule by rate, which `commit-batching.md` had removed. Completions alone start a commit as often as the disks allow. The new rule has three constants and reads
no scheduler statistics. It is zero below 5,000 commands/s, or 2,500 requests/s, so the reference load never waits for it. Above that it costs up to 6 ms at the median while CPUs are idle.

## The ceiling on separate machines

31 virtual machines, all AMD EPYC without AVX-512: 5 gateways of 8 cores, 6 coordinators of 4, 18 signer machines of 8 and two load machines. The full topology, with two thirds of the signers
80 ms away and no records. Steps of 6 to 10 s, one run each, from main with the two changes above. The hosts stole up to 3.9 cores from a gateway and 5.1 from a signer machine.
A request without a result after 4 s counts as infinite. CPU times are per offered request, and given only where nearly all were signed.

| build | offered | signed/s | p50; p99, ms | attempts | gateways; coordinators; signers, ms | busy cores of a signer machine |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 9,000 | 8,861 | 148; 230 | 1.06 | 0.73; 0.80; 7.8 | 4.7 |
| 0.1.0 | 12,000 | 11,477 | 185; 1,181 | 1.06 | 0.73; 0.75; 7.3 | 5.8 |
| 0.1.0 | 15,000 | 12,507 | 244; infinite | 1.09 | | 6.4 |
| no interval | 9,000 | 8,414 | 207; 3,291 | 1.22 | 0.83; 1.03; 10.1 | 6.3 |
| 3 ms | 9,000 | 7,985 | 316; infinite | 1.28 | 0.85; 1.12; 10.8 | 6.5 |
| 6 ms | 9,000 | 8,338 | 227; 3,253 | 1.23 | 0.72; 0.96; 9.9 | 6.2 |
| all three | 14,000 to 22,500 | 7,945 to 8,861 | infinite p99 | 1.38 to 1.44 | | 6.8 to 7.2 |
| 3 ms, 2-of-3 | 15,000 | 14,660 | 172; 495 | 1.05 | 0.60; 0.36; 1.5 | 1.8 |
| 3 ms, 2-of-3 | 22,500 | 20,156 | 318; 3,760 | 1.01 | 0.50; 0.30; 1.3 | 2.3 |
| 3 ms, 2-of-3 | 30,000 | 16,759 | 1,213; infinite | 1.01 | | 2.1 |

The 3 ms run was the first on these machines and had the most steal on a gateway, so the interval's gain is not confirmed here.

**The collapse is a feedback of retries.** Busy signer machines answer late, the coordinators retry, and the retries make the signers busier. One coordinator started 23,882 retries for 69,313 first attempts,
although its budget allows a tenth. We blamed the backoff, but a request was retrying, outside the budget, while its late attempt was being aggregated (`covering-by-risk.md`).

**The single log is not the limit.** With cheap signers it carried 20,000 requests/s, and no thread of the leader was saturated:

| the leader at 22,500/s offered | µs per request | its busiest thread |
| --- | --- | --- |
| dispatch and signature checks | 85 | 58% |
| HTTP | 39 | 19% |
| Raft and its links | 21 | 48% |
| log writes and apply | 21 | 47% over all of them |
| the store's writer and compaction | 15 | 21% |

So payloads outside the log and a Raft group per shard were not built. Either would divide the third row, which is a ninth of the leader. The limits, in order:

1. The signer machines' CPU time, and then the coordinators'.
2. The leader's machine: 5.7 of its 8 cores were busy, 1.5 of them outside the gateway, mostly in the network tunnel. Without IFMA the signature checks are half of the first row.
3. The Raft thread, at about 45,000/s by extrapolation.

At 30,000/s the leader changed and the load generators ran 50 ms late, so that row does not separate the two. The tail at 15,000/s with 2-of-3 was not traced; a group then has one spare member, and one signer machine lost 4.7 cores to steal.

## After the fix of the retries

`23c1093` against 0.1.0 in the same layout, on other machines, all with IFMA. Three alternating runs, each a new cluster with steps of 7 to 9 s. The hosts stole up to 4.3 cores from a gateway
and 5.2 from a signer machine. p99 is the worse of the two load machines. The generators verified every signature; the history checker did not run. Times are in ms, and CPU is per signature.

| offered | build | p99 | gateways | coordinators | signers |
| --- | --- | --- | --- | --- | --- |
| 6,000 | now | 216, 242, 241 | 0.82, 0.73, 0.69 | 0.59, 0.56, 0.56 | 5.7, 5.6, 5.4 |
| 6,000 | 0.1.0 | 149, 157, 179 | 0.88, 0.76, 0.82 | 0.55, 0.52, 0.52 | 3.3, 3.3, 3.3 |
| 9,000 | now | 265, 256, 227 | 0.61, 0.58, 0.56 | 0.47, 0.46, 0.46 | 4.7, 4.7, 4.6 |
| 9,000 | 0.1.0 | 140, 189, 180 | 0.72, 0.66, 0.69 | 0.47, 0.42, 0.48 | 3.0, 3.0, 3.0 |
| 12,000 | now | 232, 298, 209 | 0.55, 0.51, 0.51 | 0.44, 0.41, 0.42 | 4.1, 4.1, 4.1 |
| 12,000 | 0.1.0 | 216, 310, 259 | 0.63, 0.59, 0.63 | 0.44, 0.41, 0.44 | 3.0, 2.9, 2.9 |
| 16,000 | now | 360, 1,813, 279 | 0.49, 0.53, 0.46 | 0.40, 0.41, 0.36 | 3.8, 3.8, 3.9 |
| 16,000 | 0.1.0 | 276, 323, 280 | 0.57, 0.58, 0.60 | 0.39, 0.39, 0.40 | 2.7, 2.8, 2.8 |

**T4 and T5 are missed.** From 9,000/s on there are 1.01 to 1.04 attempts per signature and no collapse, but these faster signer machines were not saturated. Up to 9,000/s the tail is still longer
than the release's, and its cause was not isolated. Over 60 s at 9,000/s, p99 was 206 ms. The gateways take 0.8 to 0.9 of the release's CPU time there, and the signers 1.5 to 1.6 times it.

| one run each | now | 0.1.0 |
| --- | --- | --- |
| 4,100/s into one group, for 10 s | p99 142 | 2,875/s signed |
| the slowest of three releases of 500, beside 900/s | 321 | 556 |
| a release of 10,000 | 2,838 | 5,813 |

## Runs of 60 s

The figures above compared a build without link-time optimization with one that had it ([signer-regression.md](signer-regression.md)), in short steps. So we measured again in the same layout,
on AMD EPYC with IFMA and with the profiles that ship. Both releases ran side by side with full nonce pools, and took the load in turns. The hosts stole up to 2.5 cores from a gateway
and 4.2 from a signer machine. Gateways 1 and 2 were slow: as a follower, gateway 2 took twice the CPU time of gateway 3. The generators verified every signature; the history checker did not run.

`f034e9a` has the signer of `2e2bc79`. Every run of 60 s is listed, in order. Times are in ms, and CPU is per signature.

| build | offered | leaders | p50 | p99 | attempts | gateways | coordinators | signers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 6,000 | 1 | 137 | 191 | 1.021 | 1.12 | 0.61 | 4.09 |
| `f034e9a` | 12,000 | 3, 4, 0 | 161 | 272 | 1.005 | 0.78 | 0.50 | 4.79 |
| `f034e9a`, the signer optimized for size | 9,000 | 1, 2 | 144 | 320 | 1.001 | 0.78 | 0.52 | 5.05 |
| 0.1.0 | 9,000 | 1 | 202 | 336 | 1.014 | 0.98 | 0.52 | 3.49 |
| `f034e9a` | 9,000 | 0, 1 | 170 | 286 | 1.001 | 0.85 | 0.52 | 4.89 |
| 0.1.0 | 6,000 | 1 | 143 | 215 | 1.013 | 1.17 | 0.60 | 3.88 |
| 0.1.0 | 9,000 | 0 | 126 | 180 | 1.020 | 1.01 | 0.55 | 3.76 |
| `ced1aca` | 9,000 | 4 | 123 | 181 | 1.004 | 0.82 | 0.54 | 5.37 |
| `ced1aca` | 12,000 | 4, 0 | 148 | 248 | 1.005 | 0.79 | 0.49 | 5.18 |
| 0.1.0 | 9,000 | 0 | 152 | 246 | 1.027 | 1.11 | 0.55 | 3.93 |
| `ced1aca` | 9,000 | 2, 4, 0 | 176 | 306 | 1.003 | 0.91 | 0.53 | 5.42 |

Before the last five, we paused gateways 1 and 2 of both releases, so that a fast machine would lead. **T4 and T5 are missed.** The gateways take 0.8 to 0.9 of the release's CPU time, the coordinators
the same, and the signers 1.4 times it. Each release held 9,000/s once, so the ratio is 1 where T5 asks for 2.5.

Steps of 8 to 15 s, with p99 in ms. One more step of 0.1.0 is left out, because its generators started 1.8 s late.

| offered | `f034e9a` | its signers' data on tmpfs | 0.1.0, led by gateway 1 or 2 |
| --- | --- | --- | --- |
| 6,000 | 148 | | 249 |
| 9,000 | 221, 151, 350 with a handover, 175 | 161, 231 | 440, 329, 355, 328 |
| 12,000 | 199, 186 | | 2,529; 292 when led by gateway 0 |
| 14,000 | 337 | 203 | 63% signed |
| 18,000 | 672 | 97% signed, with a handover | |
| 22,500 | | 2,634 | |
| 4,100 into one group | 181 | | |

### The slow requests by stage

For a sample of the slowest 2%, we joined the client's times with the stored times and attempts. Each cell is their mean excess over a sample of all requests, which cancels the clocks' offsets.

| run | until acceptance | first commit, dispatch and signing | second commit and response | retried | in the busiest group, which has 11% |
| --- | --- | --- | --- | --- | --- |
| 9,000/s, two steps | 0, 1 | 84, 37 | 14, 3 | 21%, 8% | 24%, 39% |
| the same on tmpfs | 1, 1 | 32, 90 | 14, 18 | 1%, 8% | 17%, 13% |
| 9,000/s for 60 s, with a handover to gateway 2 | 2 | 92 | 89 | 0% | 14% |
| 12,000/s | 1 | 66 | 10 | 18% | 44% |
| 18,000/s | 1 | 511 | 8 | 25% | 64% |

The longer tail at 6,000 to 9,000/s did not recur in short steps, so its cause in the earlier runs is unknown. The disk adds to it: 0.8 to 1.5% of the requests were retried, against 0.1 to 0.3% on tmpfs.
A probe's sync took 0.6 ms at the median and 9 to 14 ms at p99.9. The commit interval is at most 3 ms and was not varied.

### The limits, in order

1. **The leader's machine, and handovers.** In five of six runs of 60 s the leader found itself slow and handed over. Any leader is an outlier at times under such load, and its successor is chosen
   without regard to how it will bear that load. In one run p50 was 128 ms for 38 s, and about 220 ms once gateway 2 led; both commits then grew alike, and almost nothing was retried.
   The rule that a successor must first be fast for 5 s did not prevent this. [failure-detection.md](failure-detection.md#a-loaded-leader) has the second design.
2. **The signer machines, from about 12,000/s,** and first the members of the busiest group, each of which has one thread and competes with 140 other signers. At 18,000/s a near machine was 10% idle:
   signers had 76% of its profile and the network tunnel 7%, and a signature's rounds spent 33 ms in run queues, against 8 to 13 ms at 9,000/s. Without the disk, 14,000/s came within 3 ms of the limit.
3. **The gateways, from about 18,000/s,** where followers miss heartbeats and turn slow. The leader's machine was then 46% idle, and no function had more than 1.3% of its profile:

| the leader at 18,000/s | cores of 8 |
| --- | --- |
| dispatch, signature checks and header reports | 1.02 |
| the network tunnel, outside the gateway | 0.81 |
| Raft and its links | 0.49 |
| HTTP | 0.49 |
| log writes and apply | 0.40 |
| the store's writer and compaction | 0.52 |

So the single log is still not the limit, and no design that divides it was built. The gateways' profile is flat, and their only second designs are those of the first table. The coordinators' machines were
36% idle at that rate; their CPU time got no second design here.

### "Follower log is reverted"

At 22,500/s the leader logged this warning of openraft about once a second, although no gateway had restarted. We read the code, and did not reproduce it.
A follower answers a conflict from its log ids in memory, which only a restart or a newer leader can shorten, so no acknowledged entry was lost.
In every warning the conflict's index equals the last matching index. That is the pattern of an append that overtakes its predecessor: the follower rejects it,
then accepts the predecessor, and the leader reads both responses in the order of sending. It then probes and sends the entries again, which costs time only.
Two places could reorder appends under such load: senders that wait for room on the link, and a follower's task whose Tokio budget ends between two requests.
