# Finished requests become segments

Problem: a request took its payload and 531 bytes on every gateway, forever, with three entries in an LSM tree whose compaction grew with the history.
Every backup and snapshot copied all of it, and an empty gateway never joined once 1 GiB of log was written during its snapshot.
[The store](../../docs/internals/store.md) describes the result. All figures are from a Zen 5 that compilers shared, at load averages of 50 to 250, with the data on a RAM disk.

## Where a segment is decided

| option | verdict |
| --- | --- |
| Each gateway packs its own files beneath the key space | Not built. The files would differ, so neither an object, a backup nor an interrupted transfer could be shared. |
| The leader writes a segment and proposes its hash | Not built. Each follower still has to write it, and a new leader has to take over a half-done step. |
| **`apply` closes a segment at a fixed size, and records it two closings later** | Chosen. It needs no command, and the wait for the writing thread is the only backpressure. |

The hash covers the uncompressed blocks, so gateways with different versions of Zstandard agree. Only level 1 was tried: most of a row is hashes and signatures.
Keeping each outcome local would have let a repeated call succeed during an outage of the object store. Two signatures, a hash, the id and the key are about 230 bytes
before any index, so only the decision is local, and the answer needs the object.

## The index

If the index were in the replicated state, each backup would hold it. So it is derived, and then any engine will do.

| engine | CPU per request, with 2 million stored | written per request | |
| --- | --- | --- | --- |
| fjall, as before | 10.5 to 16.9 µs in its workers, and 3 µs more in the writer | 830 to 1,130 bytes | Its id filter is filled by a scan at each start, and ends at 537 million ids. |
| **Sorted runs of 16-byte entries** | about 0.4 µs in merges, by a profile at 0.5 million | 50 bytes for each level, by calculation | A run is immutable and has its own filter, and a damaged one is built again. |

No B-tree was measured: with random keys it rewrites a page for each id once the tree exceeds memory. The code that parses fjall's files was not extended. The tree now holds only
what is small, tombstones, and requests that await their move.

An exact check of a new id needs either memory in proportion to the history or a read from the disk. The filters are mapped files, so the page cache makes that choice, and nothing stops at any size.
Each 64-byte block has a checksum, since one cleared bit would accept an id twice on one replica.

## The write path

The store's `benchmark` example at 40,000 requests/s with payloads of 200 to 4,096 bytes and 2 million stored, alternating, three runs of 6 s. The total includes about 3.5 µs of the load generator.

| | `apply`, µs | writer, µs | all threads, µs | `apply` p99, ms | stored id, µs |
| --- | --- | --- | --- | --- | --- |
| tables (command version 3) | 10.2, 9.0, 8.4 | 6.7, 7.2, 6.9 | 38.5, 30.9, 34.7 | 5.4, 4.5, 8.2 | 35 |
| segments | 10.3, 10.1, 8.9 | 3.8, 3.7, 3.7 | 27.0, 25.3, 23.0 | 5.5, 8.9, 1.9 | 70 |

Two wrong guesses came first.

- The first run had `apply` at 18 µs against 11. The benchmark used glibc's allocator, which is slow when another thread frees. With the gateway's allocator they were equal.
- Deleting the three values of each request when its segment is recorded looked negligible. It paused `apply` for 10 to 20 ms every 8,192 requests, and left the total at the old one: 30.8 against 31.5 µs with
  0.5 million stored. One entry that the writer thread expands, an integer comparison in its sort, and freeing a few requests with each batch were measured together: the writer went from 5.4 to 3.7 µs.

Hashing and compressing take about 7 µs at this payload size, over a third of it in SHA-256. Not tried: taking a statement block's hash from the statement hashes, which would save most of that third, and writing recent
requests to the value log only when the log is purged, which would save most of the writer and of its disk traffic.

Retention deletes 837,000 requests/s from segments and 36,000 from the tables (`prune_rate`, one run each), since it writes only tombstones and one record.

## A regression that a fault test found

Recent requests are loaded at the start, so one flipped bit among them made a gateway refuse to start, where the scrub used to repair it. Such a store now opens without them, answers and applies nothing,
and asks its peers, which encode the value again if they have recorded its segment. A gateway without peers exits.

## Two sizes

Three gateways and 4,000 groups with payloads of 300 bytes, signed 2-of-3. One run each. Memory and the page cache were not capped.

| | 2 million | 20 million |
| --- | --- | --- |
| bytes per request: segments, term index, all of `state/` | 423, 51, 517 | 422, 50, 477 |
| the same with all segments archived | 73, 51, 152 | 67, 51, 120 |
| runs | 9 | 10 |
| wait at 900 requests/s: p50 and p99, ms | 4, 16 | 5, 16 |
| resident under that load, MiB: anonymous, and with mapped files | 189, 221 | 187, 255 |
| restart until ready, s | 0.56, 0.72 | 0.72, 0.77 |
| an empty gateway joins under that load | 2.8 s | 16.8 s, 570 MB/s |
| its CPU time if all is archived | 4.9 s | 34 s |
| the backup after 9,000 more requests | 0.7 s, 46 MB | 0.7 s, 43 MB |

About 25 MB of each backup are the recent requests.

## Joining

Pinning the log ended the loop of snapshots, though [a second one remained possible](../bugs/second-snapshot-after-a-transfer.md) at first. The receiver pins every peer, since any may lead at the end. But a pin of hours costs disk, and memory for the log's index, so a receiver that lacks much
first copies segments without one, and then takes a newer state. With 2 GB at 40 MB/s that took two rounds, of 305 and 36 segments.

With a simulated round trip of 140 ms, the segments arrived at 220 MB/s over eight links, and a receiver that was killed after 151 of 248 segments fetched the other 97. The simulation has no TCP window, so the number
of links rests on the calculation in `snapshot_parts.rs`.

## Moving the requests of earlier releases

A rewrite at the start would need a second copy and hours of downtime. A command that moves 256 requests is deterministic, and survives a crash like any other. The leader rests three times as long as each
commit took, which also counts the network, so the move is slow over long links. Subtracting the fastest commit would not see a disk that is always slow.

A store of 0.3.0 with 300,000 requests moved in 49 s under light load, with four gateways killed on the way, and sampled pages and look-ups were the same before and after. `state/` grew from 237 to at most 382 MiB.
The value log frees whole files of 64 MiB, which should explain that and bound it, but no larger store was moved to its end.

## Independent check

A model that had not written the code read it, and ran the programs as separate processes. It found three faults, which are fixed.

| fault | change |
| --- | --- |
| One flipped bit in a backup directory's `segments/` made every backup there unrestorable, with any option, while later runs reported success. A restore needs each segment's index, and could derive it only from the data. | The directory also keeps the index files, so `--accept-data-loss` loses only that segment. Each run verifies a sample of about 128 earlier segments. Reading all would make each backup grow with the history. |
| `--verify-all --skip-lost-segments` reported success and did not restore, since the damaged data file hid the index file beside it. | A restore tries the data file, the object store and the index file in turn. The last always needs `--accept-data-loss`. |
| An object that ended before the requested range counted as an outage: 503 for good, without an alert or a peer's repair. | After a failed read of a range, the object's size decides. |

No answer was wrong for 11,800 requests through an upgrade from 0.3.0, a return to it, the move under kills and emptied disks, three restores and retention, nor after killed backups and restores.
A gateway with damage in both files of one segment exits at each start until its disk is replaced, although its peers have copies. S3, a full disk and stores of 0.1.0 and 0.2.0 were not tried.
