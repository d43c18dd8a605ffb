# A history of 20 million requests

## Filling the stores

| option | result |
| --- | --- |
| Sign every request | The first version. Even at the target rate of 6,000/s it needs 55 minutes. |
| Apply `Submit` and `Finish` commands to a stopped gateway | 13,000 to 20,000 requests/s on a busy machine, with a third of the time in `malloc`. That is 17 minutes or more. |
| Write sorted tables, and apply only the newest 4% | Chosen: 192 s for 15 GB. The applied part fills the upper levels. A test compares both paths byte by byte. |

Writing the state alone would have faked the catch-up: the log would still start at entry 0, so an empty replica would replay it
and be ready at once, without the history. `import_commands` therefore purges the log, and after the load the scenario checks 300
look-ups and 600 pages on each gateway. The lower level is one perfect run, which a store that grew for weeks would not have.

## A filter larger than its cache shard

This came from reading the engine's source. Its block cache has four shards per core, so 2 MiB each on 32 cores. Installing a snapshot
writes tables of 64 MiB with one filter block each, and that block has about 3 MB in a table of request ids. It is never cached, so
each submission reads and checksums it again. Filters and indexes below level 0 are now partitioned. The engine stores that
option, so an existing store gets it only when it installs a snapshot.

One run each, at 900 requests/s without added delay on 32 Zen 3 vCPUs. Times are in ms.

| store | p50 | p99 | gateway CPU per signature | look-up p50, p99 | page p50, p99 | page of one group p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| empty | 8.7 | 14.1 | 2.58 | | | |
| 3 million, whole filters | 13.9 | 28.5 | 4.45 | 1.3, 3.1 | 21, 392 | 24, 258 |
| 20 million, partitioned | 9.1 | 21.3 | 3.18, with a snapshot transfer | 0.9, 2.8 | 23, 31 | 31, 62 |

Reads go through HTTP, to random positions; a page has 1,000 requests. All files were in the page cache.

## T11

`frostproof-lab run long-history --duration-s 400`, once. All 358,512 requests were signed and the history checker passed.

| measure | result | target |
| --- | --- | --- |
| p50 against an empty store | +5% | |
| p99 before the faults | 21.3 ms, against 14.1 ms with an empty store | within 10%, and 11 ms: **missed** |
| Restart after SIGKILL | 1.05 s | 10 s |
| Empty gateway, under load | 197 s: 63 s to download 15.7 GB, and the rest to install it and catch up | catches up |
| Gateway memory | 689 MB | 2 GiB |

This machine misses T2's 10 ms with an empty store too.

## The commit tail

The p99 of single seconds, in the same run. All three gateways and 2,500 signers share one disk.

| phase | median of each 10 s | worst second |
| --- | --- | --- |
| First 40 s | 13 to 17 | 34 |
| Snapshot download | 16 to 21 | 104 |
| Snapshot installation | 22 to 43 | 173 |
| Last 140 s | 11 to 14 | 112 |

A snapshot transfer doubles or triples the tail for its duration, and no request took more than 251 ms. The download is fsynced
every 8 MiB but the installation only for each table, which may be why it disturbs more. Five of the last 14 intervals had one second or more with a
p99 of 79 to 112 ms. Compaction is the likely cause of both that and the missed p99, but neither was profiled.
[value-log.md](value-log.md) has the later profile and the change that followed.

The engine stays: the median, memory and restart time hardly depend on the history. Not tried: a rate limit for compaction and
installation, a disk for each gateway, and installing during the download, which would save up to 63 s and the temporary copy.

`value-log.md` has the later profile, which confirmed the guess, and the changes that followed.

## The store by itself

The store's `benchmark` example, with one replica on a machine of 8 cores and nothing else on its disk. Each cell has p50 and p99 in ms, for each run.

| stored requests, rate | apply, per batch | look-up of an absent id | of a stored id | log `fdatasync` |
| --- | --- | --- | --- | --- |
| none, 900/s | 0.08, 0.20; 0.10, 0.22 | 0.001, 0.003; 0.001, 0.004 | 0.02, 0.05; 0.02, 0.07 | 0.37, 0.81; 0.44, 0.91 |
| 20 million, 900/s | 0.19, 0.39 | 0.010, 0.040 | 0.11, 0.44 | 0.58, 1.06 |
| none, 9,000/s | 0.75, 1.9 | 0.002, 0.009 | 0.03, 0.20 | 0.55, 1.8 |
| 20 million, 9,000/s | 1.8, 6.1; 1.7, 5.7 | 0.006, 0.027; 0.008, 0.031 | 0.20, 1.3; 0.16, 0.61 | 0.85, 3.7; 0.84, 2.9 |

At 900/s a request's two commits grow by about 0.7 ms at p99, so the store does not explain a p99 that doubles. What grows in the profile is the check that an id is new: filters, their index and the block cache.
The receiving gateway made that check a second time, on its HTTP thread, and no longer does. Pinning all filters would save the cache look-ups, but memory would then grow with the history, so it was not built.
[store-cpu.md](store-cpu.md) has the bounded filter that followed.
