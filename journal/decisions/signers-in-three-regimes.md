# What a share costs: sparse, under Zipf traffic, and in bulk

## Against 0.3.0

Signing had been measured only in bulk. These are single runs of 6 s on 12 virtual CPUs of a Zen 5 whose other hardware threads ran compilers, with the `release` profile and the
signers' data on a RAM disk. *Zipf* is `steady-local` with 600 signers and 960 groups near saturation, and *bulk* has 15 signers. "No IFMA" disables it on the same processor.

| regime | build | signed/s | CPU ms per signature: signers + coordinators + gateways | ratio | largest signer, MB |
| --- | --- | --- | --- | --- | --- |
| bulk | 0.3.0 | 4,904 | 1.67 + 0.33 + 0.29 | | 17 |
| | 43ac3f0 | 7,126 | 1.18 + 0.21 + 0.20 | 1.44 | 65 |
| bulk, no IFMA | 0.3.0 | 1,804 | 4.82 + 0.76 + 0.71 | | 15 |
| | 43ac3f0 | 5,659 | 1.58 + 0.29 + 0.20 | 3.0 | 59 |
| Zipf, 2,000/s offered | 0.3.0 | 1,949 | 4.17 + 0.62 + 0.76 | | 12 |
| | 43ac3f0 | 1,944 | 4.01 + 0.63 + 0.82 | **1.02** | 13 |
| Zipf, no IFMA, 1,500/s offered | 0.3.0 | 1,390 | 6.75 + 0.73 + 0.56 | | 12 |
| | 43ac3f0 | 1,429 | 4.85 + 0.71 + 0.86 | **1.25** | 13 |

After the changes below, one run of each on all 32 CPUs with 5,000/s offered, far beyond capacity, signed 3,762/s with 0.3.0 and 4,218/s now, at 5.16 and 4.72 ms of CPU per signature.

So batches had gained nothing under Zipf traffic: most signers get one round per wake-up even at saturation.

| a signer at 43ac3f0, % of its samples | sparse | Zipf | bulk |
| --- | --- | --- | --- |
| µs per share | 810 | 400 | 118 |
| nonce commitments and the envelope's signature | 16 | 10 | 21 |
| public arithmetic, and hashes in lanes | 15 | 21 | 24 |
| serial hashes | 3 | 5 | 4 |
| libc: allocator, copies, comparisons | 13 | 17 | 19 |
| kernel | 21 | 16 | 10 |
| Tokio and TLS | 10 | 9 | 2 |
| JSON and zstd | 1 | 2 | 6 |
| state machine, protocol, transport and `std` | 21 | 20 | 14 |

The sparse column is at 0.36 requests/s per signer, and includes the first filling of the pools. A round makes 48 allocations in bulk.

| a coordinator, % | sparse | Zipf | bulk |
| --- | --- | --- | --- |
| kernel | 40 | 42 | 24 |
| cryptography | 8 | 11 | 24 |
| Tokio and TLS | 18 | 15 | 9 |
| state machine, transport, allocator and `std` | 34 | 32 | 43 |

## Method

Runs on this machine differ by 30%. So variants of the signer run side by side in one cluster with uniform traffic, each as every second to fifth signer, and their CPU time is divided by their
shares. Two copies of one program then differ by 1%. Compare only figures of one run.
Different program files vary more: one pair differed by 6% in one run, and by nothing in another.

## Each change

Most are below that noise, so the table gives the part of the bulk profile that each addresses. Together, the first four took a share in bulk from 119 to 114 µs in one run. A lone round went from 536 to 502 µs in one run,
and from 715 to 716 in another. **So a lone round has no proven gain.**

| change | the code's part before |
| --- | --- |
| A pool's nonces are in a hash table, and only a full pool sorts them by age. | 2.3% |
| The audit record takes the subjects without a copy, and the worker frees the round's arithmetic. | 2.8% |
| Hex without a formatter, one buffer for a canonical hash, one read for each commitment, one allocation for a DSSE message. | 5% |
| The archive's zstd window is 64 KiB. | 2.3% |
| The audit log is extended in writes of 256 KiB. Records wait for that. | Timed by itself on a virtual disk: 3.8 ms for 1.25 MiB in writes of 64 KiB, 1.8 ms now, and 1.8 ms in one write. |

## What a lone round's time depends on

The same round takes 115 µs in a batch and 440 to 720 µs alone, by the host's load, and no function but the arithmetic has 4% of it. Each row is relative to its own run's control.

| variant | a lone round | verdict |
| --- | --- | --- |
| fat LTO with one code generation unit | 11 and 12% less | The release archive has it. It doubles the build's time. |
| `dist-signer`, which also optimizes for size | 13% less; 2% more in bulk | Unchanged. |
| thin LTO | 6% less | Not adopted. |
| `-C relro-level=partial -C link-arg=-Wl,-z,now`, which makes 46,000 calls through the GOT direct | 2 and 4% less | Within the noise. |
| that, with the 737 sampled functions linked together | 10% less | Rejected: each build changes the symbols. With fat LTO it gained nothing, though the symbols may not have matched. |
| no address randomization | 5% less | Only a measurement: a process with keys keeps it. |
| mimalloc; huge pages for the heap; larger thread caches in glibc | 2% more; the same; the same | Rejected. |

The wrong guess was again the allocator. It has 12% of the samples, but another one takes as long, so those are probably misses on memory that any allocator touches first. Only denser code helped.
Coordinators with one or two threads for their links took 0.45 and 0.57 ms per signature against 0.60, but the p99 rose from 167 ms to 904 and 271.

## Distance to the roofline

| µs per share, with IFMA | cryptography | measured |
| --- | --- | --- |
| bulk | 38 warm and alone; 57 in the profile | about 120 |
| a lone round | 71 warm and alone; 145 in the profile | 400 |

A ratio of 2.5 in bulk leaves a signer about 52 µs beside today's coordinators and gateways, and a ratio of 2 under Zipf traffic about 140. Both are the cryptography's present cost, so removing all other work would
only just reach them. They need fewer operations: one signature for a batch of authorizations, headers or envelopes, or several rounds for each wake-up.
