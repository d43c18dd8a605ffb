# Performance of release 0.1.0

## Method

Each figure comes from `frostproof-lab run SCENARIO` ([lab.md](../../docs/internals/lab.md#scenarios)) on the full topology: 4,000 groups of 10-of-15,
2,500 signer processes, 4 coordinators and 3 gateways, with TLS, fsync and default settings. Load is open loop at 900 requests/s
unless stated, Zipf-distributed over the groups, with new payloads of 200 bytes to 4 KiB. Latency ends at the verified
signature. Tables list every run, and times are in milliseconds. The history checker passed in each run unless stated.

The *reference wave* lasts 60 s. Two thirds of the signers are a round trip of 80 ms away, 1% start to cheat, 1% start to
withhold shares and 1% are paused at any moment. A release of 500 packages arrives every 10 s. One coordinator is killed at
20 s, and another equivocates from 40 s.

| name | hardware |
| --- | --- |
| Zen 5 | One virtual machine: 32 CPUs of an AMD EPYC with AVX-512 IFMA, one ext4 disk for all nodes. Its speed drifts by 30% or more. |
| Zen 3 | The same, with an older processor that lacks IFMA. |
| 38 machines | Zen 5 virtual machines in three sites: 8 CPUs for each gateway and coordinator, and 30 machines of 4 CPUs for the signers. User-space tunnels make a round trip within a site 3 to 16 ms. |
| 35 machines | The same, with 4 CPUs for each gateway, and 2 for each coordinator and each of 27 signer machines. |
| 1,000 machines | The 38 machines' layout, with 992 machines of 1 CPU for the signers. During the wave, 30 lose power and 15 more are cut off. |

Figures are for seeds 1 to 3. Those on Zen 5 are for commit `ac1d608`, those on Zen 3 and on 38 machines for the code of `ced9ab8`, and those on
1,000 machines for `0c60e9a`, unless stated. Bold ones miss their target. The baseline is commit `b9cb0eb`, the
first working cluster; its runs were made hours before the current ones. [journal/decisions/baseline.md](baseline.md) has the
comparisons that alternated.

## The reference wave

`run wave`. On separate machines, `scripts/measure/lab-machine` runs the same scenario.

| target | limit | Zen 5 | baseline | 38 machines | 1,000 machines (T13) |
| --- | --- | --- | --- | --- | --- |
| T1 p50 | 90 | 86, 87, 88 | 87, 90, 87 | **108, 98, 102** | **108, 115, 105** |
| T1 p99 | 200 | 103, 104, 105 | 212, 190, 178 | 136, 119, 128 | 193, **211**, 180 |
| T1 p99.9 | 600 | 185, 194, 190 | 389, 299, 280 | 214, 199, 209 | 313, 400, 246 |
| T3 exclusion p99 | 1,000 | 270, 288, 338 | 271, 280, 278 | 295, 299, 274 | 328, 339, **1,312** |
| T3 ban | 2,000 | 96, 89, 85 | 95, 123, 90 | 118, 73, 140 | 98, 26, 79 |
| T9 slowest release | 1,000 | 431, 382, 411 | 552, 434, 508 | 656, 584, 577 | 673, 764, 791 |

The results on Zen 5 depend on the host. In another series, `ced9ab8` had a p50 of 88, **104** and 88 ms and a p99 of 106, 137 and 108 ms; its T2 runs had
93, **101** and **96** ms, and **15.8, 14.1 and 12.1** ms without delay. A fourth wave on 1,000 machines began while nodes were still starting, and had a p99 of 3,806 ms.

![Latency in each second of the wave, for the run with the worst p99](../plots/wave.svg)

## The other targets

A star marks runs with `--signer-program`, in which the signers run from `frostproof-signer`.

| target | scenario | limit | hardware | runs | baseline |
| --- | --- | --- | --- | --- | --- |
| T2 p99 | `steady` | 95 | Zen 5 | 89, 89, 91 | |
| T2 p99, no delay | `steady-local` * | 10 | Zen 5 | 8.0, 8.8, 7.3 | 64, one run |
| T4 CPU per signature | `capacity --rate 4000` * | 6.1, 4.7, 7.0 | Zen 5 | 5.1, **5.2**, 5.3 | 11.2 to 11.6 on Zen 3 |
| T5 rate with p99 <= 100 | the same runs | 6,000/s | Zen 5 | **4,648, 4,476, 4,153** | 1,057 to 2,000 on Zen 3 |
| | `capacity --duration-s 10`, one seed, no history check | 9,000/s | 38 machines | 10,345, **6,595, 7,109** | |
| T5 p99 at 920/s into one group | `single-group` | 100 | Zen 3 | 26, 23, 38 | |
| T6 coordinator killed | `failover` | 300 | Zen 5; 38 machines at `0c60e9a` | 218, 210, 183; 120, 131, 99 | |
| T6 coordinator paused | | 1,000 | | 259, 456, 258; 297, 291, 320 | |
| T6 leader killed | | 1,500 | | 321, 295, 289; 240, 243, 246 | |
| T6 leader paused | | 1,500 | | 1,261, 1,282, 1,272; 1,244, 1,239, 1,309 | |
| T6 coordinator cut off; leader cut off | `steady` with 8 partitions, at `696bbac` | 1,000; 1,500 | 35 machines | 270 to 279; 1,271 to 1,298 | |
| T7 share verifications | `hub-cheater` | 1,000/s | Zen 3 | 80, 28, 186 | |
| T7 bytes per exclusion | | 8,192 | | 2,421 | |
| T8 share verifications in any second | `mixed-cheaters` | 10,000 | Zen 3 | 5,808, 5,693, 6,496 | |
| T8 bytes stored for false accusations | `false-accusers` | 0 | Zen 3 | 0, 0, 0 | |
| T9 rise of other groups' p99 during 6,000 packages | `large-release` | under 50% | Zen 5 | 7%, 8%, 5% | |
| T10 signed at three times the capacity | `overload --rate 4000` | 90% | Zen 5 | 112%, 103%, **78%** | |
| | `overload --rate 2400` | | Zen 3 | 113%, 112%, **55%** | |
| T10 gateway memory | both | bounded | | 541 to 750 MB | |
| T11 p99 with 20 million requests | `long-history --duration-s 120` without faults, at `5b8b81f` | within 10% | Zen 3 | **18.9, 16.5**, against 12.1 to 13.5 when empty | |
| | the same for 60 s, with `--set idle_s=45`, at `0c60e9a` and `ac1d608` * | | Zen 5 | 9.4 at the first; **19.6, 12.0** at the second; against 7.3 to 9.1 when empty | |
| T11 restart; empty gateway; memory | `long-history`, at about `872130a` | 10 s; catches up; 2 GiB | Zen 3, one run | 2.2 s; 89 s; 514 MB | |
| T12 largest signer | `footprint` *, at `ced9ab8` | 10 MB | Zen 5 | 9.2, 9.3, 9.4 MB | |
| T12 idle cluster; start-up | | 1 core; 30 s | | 0.69 to 0.77 cores; 6.3 to 8.0 s | |
| T13 p99 with 40,000 groups | `many-groups` | 95 | Zen 5 | 87, 88, 89 | |

- T4's limit is the lower of a third of `frost-ed25519` and half of `crrl`, timed after the load on cryptography alone. They took 18.4, 20.0
  and 20.9 ms, and 14.0, 9.5 and 14.0 ms. **T4 is met only while other tenants slow these libraries down.** On a quiet host they take 11.7 and
  8.5 ms, and the limit of 3.9 ms is missed.
- T5's rates held for a step of 6 s. At 95% of each, the following run had a p99 of 194 to 202 ms on Zen 5 and 56 to 276 ms on 38 machines, so
  the sustained rate is lower.
- T6 is the longest added wait.
- On Zen 3, while the host took 7 to 27% of the CPU, T6 was missed in two of three runs (up to **628** ms for a killed coordinator and **2,406** ms for
  the leader), and `many-groups` had a p99 of **195, 191 and 132** ms. A third run of T11 timed out.
- In `mixed-cheaters`, some groups keep fewer than ten honest members: 304, 54 and 6 requests were not signed.
- In T10 every call got a signature or a 429. `ced9ab8` signed 100%, 104% and 106% on Zen 5. An admitted request can wait until the overload ends,
  if its group has a large backlog.
- T12 holds at 900 requests/s. The largest signer has 13 MB near capacity, and 20 MB when it runs from an executable with all roles.

## Throughput against machines

`run capacity --set capacity.p99_ms=500` at `6158903`, on the hardware of the 38 machines, one search per point.

![Signatures per second against signer machines and against coordinator machines](../plots/throughput.svg)

Throughput grows with both until the gateway leader limits it. The plot's limit of 9,000 to 12,300/s was the leader's single task, which no longer
verifies bursts of results. On 36 machines that were selected for quiet hosts, and without a history check, 9,200/s now has a p99 of 94, 85 and
172 ms, and throughput ends near 16,000/s ([gateway-cpu](gateway-cpu.md)).

## Why targets are missed

| target | cause | designs tried |
| --- | --- | --- |
| T4, and T5 on one machine | The cryptography takes 1.1 ms on an idle core, but 2,500 processes run it with cold caches on a loaded machine. A signer's round takes about 380 µs, of which half is cryptography and a fifth the kernel. Gateways and coordinators add 1.3 to 1.6 ms. The kernel leaves 15% of the CPU time idle under overload. | [cpu-per-signature](cpu-per-signature.md), [batching](batching.md), [arithmetic](arithmetic.md), [gateway-cpu](gateway-cpu.md) |
| T1's p50 and T2 on a busy host | All 2,507 nodes fsync to one disk, about 12,000 writes a second, and a request waits for two commits. With either the signers or the gateways off that disk, p99 without delay was 8.7 or 6.0 ms, against 14.4 ms. | [audit-log](audit-log.md), [log-engine](log-engine.md) |
| T1's p50 and T5 on separate machines | A request makes six round trips within a site, at 3 to 16 ms each on that network. Dispatching before the commit would save one, but could sign a request that the log rejects. | [many-machines](many-machines.md), [gateway-cpu](gateway-cpu.md) |
| T13's p99 on 1,000 machines | With 45 more failed machines, about 1% of requests need a second round trip. The p99 is then two round trips plus the 25 to 35 ms that the median loses within the sites. | [coordinator-stragglers](coordinator-stragglers.md), [many-machines](many-machines.md) |
| T3 on 1,000 machines | Rounds with dead members used up the budget of background checks. Such a round now costs one check in place of nine, which removes the delay in a test; the run has not been repeated. | [many-machines](many-machines.md) |
| T10 in two runs | The host probably slowed down after the capacity was measured. On Zen 3 it took 16% of the CPU; on Zen 5 the signers' CPU time per signature rose by 14%. The margin is small, because the gateways and the load generator need about 7 cores under this load. | [overload](overload.md) |
| T10 on 35 machines | At 15,200/s, rejecting calls saturates gateways with 4 CPUs, and 2,400 to 4,100/s are signed, against about 4,900/s once the load ends. A leader that is elected during the overload can stay at 600 to 1,000/s for up to 44 s, with results unread in its sockets. That cause is not confirmed. | [overload](overload.md), [independent-check](independent-check.md) |
| T11's p99 | The stalls from compaction are gone. The rest is not isolated. In one run, the slow seconds had no more disk reads than the others, and nearly the same disk latency and steal. | [value-log](value-log.md) |

## Other interfaces

Three runs at `39e2627` against `frostproof dev`, on 12 CPUs of Zen 5 while other work ran beside them. The store's figures are
medians from T11's runs.

| operation | time |
| --- | --- |
| One HTTP call with 256 bytes; with 1 MiB (medians) | 5.2 to 6.4 ms; 46 to 59 ms |
| A batch of 10,000 into one group | 2.8 to 3.1 s |
| `frostproof sign`: one file; 5,000 files | 19 to 34 ms; 1.6 to 2.6 s |
| `frostproof sign`, a file of 2 GB: `dsse`; `sshsig` | 1.5 to 1.6 s; 3.8 to 4.2 s |
| `frostproof verify`, 5,000 files | 0.07 to 0.10 s |
| `frostproof-check` with a manifest of 4,000 groups: one bundle; 2,000 | 0.16 to 0.22 s; 0.8 to 1.3 s |
| With 20 million stored requests: a look-up; a page of 1,000 | 0.8 to 1.0 ms; 26 to 29 ms |

`cargo run --release -p frostproof-check --example generate_bundles DIRECTORY` writes the checker's input. `scripts/measure/plot-latency.py` and
`scripts/measure/plot-throughput.py` draw the plots.
