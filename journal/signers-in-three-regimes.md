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
