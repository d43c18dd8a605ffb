# Large releases and other groups

Problem: T9 allows the p99 of other groups to rise by less than half while one group signs 6,000 packages. On the full topology it
rose by 30, 50 and 74%, most in the release's first second. It had not been profiled.

## Where the delay comes from

The cluster here has 600 signers and 960 groups on 18 CPUs of Zen 5, with 80 ms of delay, three releases per run, and compilers running
beside it at a lower priority. Other traffic is 300 requests/s, which leaves about the same share of the CPUs idle as 900/s does on 32.
Each single request was classified by its time within the release, and by whether its group shares a member with the release's group.

| time since the release began | p50, p90 without a shared member | with one |
| --- | --- | --- |
| between releases (both kinds) | 87, 91 | |
| 0 to 0.1 s | 90, 99 | 89, 104 |
| 0.3 to 0.4 s | 114, 133 | 116, 138 |
| 0.4 to 0.5 s | 114, 156 | 112, 139 |
| 0.6 to 1 s | 106, 119 | 106, 120 |
| 1 to 2.5 s | 97 to 100, 107 to 113 | 96 to 100, 105 to 111 |

Times are in milliseconds. Three guesses were wrong:

- **Queues and empty nonce pools at the 15 members.** Groups that share no member are delayed just as much.
- **Parsing 13 MB, and the body's share of the HTTP/2 connection.** The first 100 ms, in which both happen, are the least affected.
- **One cause.** The peak is the second in which three gateways commit and store the whole batch: 36 log writes took over 10 ms, up to
  67 ms, and 10 applies up to 43 ms. But a plateau follows for as long as the group signs at its window's limit. With other traffic at
  900/s, the 18 CPUs were saturated and the plateau was as high as the peak.

## Options

| option | verdict |
| --- | --- |
| A smaller dispatch window | Not built. It leaves the peak, and the busiest group needs its window at 9,000 requests/s. |
| Fewer proposals in flight per batch | Not built. The rate then depends on the commit latency, and is highest where one disk is shared. |
| A rate for each group's batch items, at admission | Chosen. It spreads the commits, and the dispatches follow at the same rate. |

| `batch_items_per_second` | p99 between releases | during | during each release | a release takes | log writes over 10 ms |
| --- | --- | --- | --- | --- | --- |
| unlimited | 132 (p90 91) | 138 (p90 115) | 119, 150, 136 | 2.7 to 3.1 s | 36 |
| **2,000** | 92 (p90 87) | 103 (p90 97) | 100, 105, 105 | 3.5 s | 9 |
| 1,200 | 95 (p90 91) | 103 (p90 97) | 99, 104, 104 | 5.2 to 5.5 s | 8 |

These are one run each, and the first had more work beside it than the others, which also spoiled its p99 between releases.

Four alternating pairs on later builds, with the CPUs and the disk busy with other work, were much less clear. They still had the stall
that is described below.

| pair | unlimited: p90 and p99 between releases; during | 2,000/s: between; during |
| --- | --- | --- |
| 1 | 86, 88; 109, 123 | 92, 98; 120, 183 |
| 2 | 95, 101; 119, 144 | 96, 101; 110, 150 |
| 3 | 105, 118; 139, 170 | 94, 100; 108, 134 |
| 4 | 112, 132; 152, 188 | 129, 147; 152, 202 |

**Releases of 500** took 364 to 629 and 661 to 835 ms without pacing, and 550 to 826 and 555 to 935 ms with it, in two alternating pairs of five
releases. The p99 of other groups was 128 and 143 ms without, and 138 and 143 ms with. So a call of up to 512 items may now start that far ahead of its group's
schedule. It still advances the schedule, so a release that a client splits into small calls is paced after its first 512 items. This
last change was not timed.

The rate applies only while the gateway sees requests of another group, so a lone client loses nothing. Clients give up 3 s after their
`wait`, so pacing ends after half of `wait` or 1 s, whichever is longer. It is spread evenly over that time: a cut-off would release
the rest as one burst. A batch that spans many groups is not slowed down. Neither is a release that is sent as single calls, and one
that is sent to three gateways gets three times the rate.

## A stall at the end of each release

With pacing, the first run on the full topology still missed: 138 ms against 88 ms. The first three seconds of each release had a p99 of 105 to 110 ms,
and the last one of 162 to 195 ms. The slow requests all went to the batch's gateway, and ended together. After its last commit, the batch call looked up
6,000 finished items without yielding, for 130 ms, on the thread that by then served its whole connection. It now yields every 128 items. On 500 signers,
one run each, p99 during releases fell from 152 to 125 ms, and the requests that ended together are gone.

`batch_call_yields_while_it_looks_up_finished_items` guards the yield without a clock. The loop counts rejected items as it passes them, so the test puts
500 finished items between two rejected ones, and a second task on the connection's thread reads the counter. It sees 1 with the yield, in 100 of 100 runs,
and the test fails without it.

## The timeline of a release

T9 allows 200 ms for 500 packages and 2.5 s for 10,000. **Both were missed here**, with a median of 246 ms and with 4.3 s. `perf` sampled every thread of 600 signers
on 24 virtual CPUs of an Intel Xeon, beside 500 requests/s, with a round trip of 80 ms and the signers' data on tmpfs. Each column is read from one release.

| phase | 500 packages, ms | 10,000, ms |
| --- | --- | --- |
| from building the call to the first package at a signer | about 30 | about 150 |
| the members sign, one thread each | distant: 90 to 110, then the delay of 80; near: up to 180 | 3,300, about 75% busy |
| the client verifies, on one thread | about 45, scaled from the next column | about 950 |

A round takes about 330 µs in a burst on this host, of which 265 µs are cryptography ([signer-cpu.md](signer-cpu.md)). So 15 fully busy members need 2.2 s for
10,000 packages. For 1.7 s of that release, two of four coordinators got almost no work, probably demoted for late results.

| design | 500: median, slowest of 10 | 10,000: two releases | verdict |
| --- | --- | --- | --- |
| one signing thread | 263, 285 ms | 4.4, 4.6 s | Stays the default. |
| `worker_threads = 3` | 320, 425 ms | 4.5, 4.7 s | No gain with 15 members on 24 CPUs. The first figure is from a disturbed run. Separate machines were not tried. |
| The Rust client and the load generator verify on several threads | not timed apart | not timed apart | Kept. |

The last change gains the load generator more than a user at 10,000 packages: the client sends chunks of 250, so most of its verification already overlapped the
signing. The load generator of 0.1.0 verifies on one thread.
