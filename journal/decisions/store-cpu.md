# The store's CPU time, and a filter of request ids

Problem: each gateway applies each request, and the check that its id is new grew with the history ([long-history.md](long-history.md)). Even on an empty store,
the memtable's skip list and the tables' filters led the profile of `apply`, beside `malloc` and SipHash.

| option | verdict |
| --- | --- |
| Pin the engine's filters | Not built. Memory grows without bound, and a look-up still visits the memtable and each level. |
| A stored filter of all ids | Not built. It changes the format, and needs its own recovery. |
| **A Bloom filter in memory,** filled by a scan at each start | Kept. It takes 3 bytes per id, and at most 128 MiB. Until the scan ends, look-ups read the index as before. |
| **foldhash** in place of SipHash | Kept. |
| Log segments as the value log | Not built. Copying and checksumming are about a tenth of the store's profile on a RAM disk. |

## The store by itself

The `benchmark` example, with one replica on a RAM disk at 9,000 requests/s. Three alternating runs of 5 s on a busy machine, so only CPU times and medians are given, in µs.

| stored requests | code | `apply` CPU per request | look-up of an absent id | of a stored id |
| --- | --- | --- | --- | --- |
| none | before | 18.5 to 19.3 | 1 | 18 to 20 |
| | with the filter | 16.3 to 16.5 | under 0.5 | 19 to 20 |
| | and foldhash | 15.6 to 16.7 | under 0.5 | 13 to 20 |
| 20 million | before | 29.2 to 32.1 | 7 | 54 to 61 |
| | with the filter, during its scan | 30.8 to 32.0 | 5 to 6 | 52 to 61 |
| | and foldhash; the scan ended during the run | 25.2 to 27.3 | under 0.5 | 52 to 60 |

In one pair of runs of 20 s with 20 million requests, the filter alone took `apply` from 30.6 to 22.3 µs. foldhash's own gain is within the variation.
The writer thread takes another 7 to 9 µs with either size. Compaction still grows: from 2 µs per request to 12 and 18 µs in the runs of 20 s.

The price is the scan: about 10 s of one core after each start with 20 million requests. It also fills the block cache at once.

## T11

One run of `long-history` with these changes, for 170 s on 24 CPUs, while compilers ran on the other 8. The signers and two of the three gateways had their data on a RAM disk.
All 152,289 requests were signed, and the look-ups and pages of the history were right on each gateway.

| measure | result | limit |
| --- | --- | --- |
| Restart after SIGKILL | 2.2 s | 3 s |
| Empty gateway, under load | ready after 104 s; the longest wait of the run was 80 ms | catches up |
| Peak gateway memory | 737 MiB | 1 GiB |
| p50 and p99 before the faults | 7.8 and 16.0 ms | within 10% of T2's 7 ms: **missed** |

The control with an empty store was cut short by a time limit, so this run does not separate the history from the host. Its own last 15 seconds mostly had a p99 of 6 to 9 ms.

### Against an empty store

So we repeated it with a control, on a machine of 32 AMD EPYC CPUs that ran nothing else. `6f1aa23` in the release profile, with all three gateways on one disk and the signers on a RAM disk.
Each run restarts its cluster, waits 25 s for the nonce pools and the filter, and measures 40 s at 900 requests/s. The runs alternated, and every request was signed.

| store | p50, ms | p99, ms | gateways' CPU per signature, ms | the engine's threads, µs | largest gateway, MiB |
| --- | --- | --- | --- | --- | --- |
| empty | 8.7, 9.1, 9.0 | 17.3, 14.5, 14.3 | 2.54, 2.46, 2.42 | 7, 5, 9 | 242 |
| 20 million requests | 9.0, 8.8, 9.2 | 14.5, 14.1, 14.9 | 2.43, 2.43, 2.45 | 6, 68, 4 | 628 |

**The history adds nothing to the wait,** not even in the run in which the engine's threads were busy, so nothing was changed. The 16 ms belonged to the host: this one misses T2's 7 ms by as much
with an empty store. The history was not run on the Xeon that meets T2. Two minutes of load meet few compactions, and none of the lowest level.
