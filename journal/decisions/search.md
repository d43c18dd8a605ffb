# Search by digest, name, requester and time

Problem: whether a digest was signed took a scan of every request, and a request kept only its token's id. The aim was one call of 20 ms at 20 million requests, at most 250 local bytes for an archived request, and no slower signing.
[The store](../../docs/internals/store.md#search) describes the result. All figures are from a Zen 5 that compilers shared, at load averages of 110 to 360.

## Who parses a statement

| option | verdict |
| --- | --- |
| The accepting gateway, which puts the subjects in the log | Not built. It adds their bytes to every entry, and requests of earlier releases would need the other way too. |
| `apply` | Not built. It is the thread that limits a backfill. |
| **The thread that writes a segment, or a search if that comes first** | Chosen. `apply` allocates one empty cell for the result. The move into segments indexes the earlier requests without further code. |

The price is that the subjects decide the index file's hash, which all gateways must agree on. A test pins it. There is no limit on the subjects of one statement, since a limit would let a stolen token hide a digest.
They are not repeated in the data file, which could then exceed a message between gateways. So a result is confirmed against its statement, which costs a third read from an object store.

## Time

A term for each request's time would sort by time, and pages are in the order of sequences. A binary search would trust the gateways' clocks. The earliest and latest time of a segment are too wide once it holds
a late finisher or a moved request. So each entry that maps 4,096 sequences to a segment has those two times. A search reads all such entries below its cursor, which grows with the history: about 5 ms at 20 million.

The listing used to walk one index, and alternated with the scope's. A range of times needs a way to skip, so it now intersects all of its filters' indexes, and the alternation is gone.

## The caller

The origin has an optional caller behind a tag in place of a length. A new command would also have needed new forms of the stored header, the tombstone and the segment's row.
A list of trusted proxies would be one more setting to get wrong, so a request keeps both the peer's address and what that peer said in `X-Forwarded-For`.

## Measurements

Three gateways with 20 million requests of 300 bytes in 1,000 groups, each with one name and one digest. One client made 200 calls of each kind at random positions, and checked each count. One run each; p50 and p99 in ms.

| search | idle, RAM disk | under 900 requests/s | the same, archived in a directory, index on a shared disk, cold cache |
| --- | --- | --- | --- |
| a digest that is absent | 3.4, 9.8 | 6.6, 18 | 5.9, 86 |
| a digest | 4.0, 11 | 6.6, 22 | 10, 23 |
| a name | 4.2, 10 | 6.6, 19 | 10, 21 |
| a name within 10 s | 9.5, 18 | 13, 38 | 52, 309 |
| 100 requests of a caller within a minute | 17, 25 | 17, 33 | 62, 138 |

A wrong guess: narrowing the edges of a range of times by their index rows seemed always worth it. On the cold disk it took most of the fourth row's time, so a search by name now skips it, and one by digest uses no index of times. Neither was measured again.
An absent digest reads two pages of each run, so its 3 ms should be the walk over the 24,000 recent requests. Skipping the closed segments there is the next step.

| bytes per request | before | now |
| --- | --- | --- |
| term index | 51 | 115 |
| index files | 67 | 83 |
| all of `state/`, with every segment archived | 120 | 202 |
| the same without an object store | 477 | 554 |

The store's `benchmark` at 20,000 requests/s, alternating: `apply` took 15.5, 15.3 and 17.1 µs a request without a caller, and 16.8, 15.9 and 13.6 µs with one. The value log got 20 bytes more.
The `bulk` scenario with 15 signers on 12 CPUs signed 7,991, 6,702 and 6,606 a second before, and 7,639, 6,527 and 7,204 after. The gateways took 55, 66 and 74 µs of CPU time each for a request before, and 69, 78 and 69 µs after.
The noise hides a cost of a few microseconds, and the parsing and the doubled entries must have one.

### Memory

The gateway's memory was not capped. In place of that, the archived gateway started with its 3.9 GB of files evicted from the page cache, and `fincore` counted what came back.

| | anonymous, MiB | page cache, MiB |
| --- | --- | --- |
| ready, after 1.2 s | 136 | 100 |
| after 12 s at 900 requests/s | 210 | 251 |
| after 30 s of that load and 1,000 searches | 276 | 712 |
| ready again after a kill and another eviction, after 2.1 s | 120 | 169 |

So a start and the signing path touch well under 1 GiB. The wait in that run was 21 ms at the median and 362 ms at p99, against 17 and 65 ms on the RAM disk. The disk was shared with builds, and the run does not separate that from the cold cache.
It shows nothing about reclaim under a cap, or about a join.
