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
