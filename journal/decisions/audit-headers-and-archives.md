# One sync per share, longer header windows, and compressed audit segments

**Problem.** A share waited for two syncs: its audit record (P10) and its header (P6). The header window of 2,048 per coordinator lasts under a second at 20,000 signatures/s. And the log grew by 700 bytes a record forever, all of which each search read.

## Headers in the record

| option | verdict |
| --- | --- |
| Every header goes into the log | A coordinator that replays one authorization would fill the disk. |
| One write-ahead file for both, with the log written later | Always one sync, but P10 would rest on a recovery step. Not built. |
| A new statement's headers go into its record, and others into `headers` | Chosen. A batch that mixes both still has two syncs. |

The record also got the subjects' digests. The new fields are additions that earlier readers ignore, so the version stays 1. A record grew from 700 to 1,260 bytes. `strace` shows one `fdatasync` for each share; the gain on a real disk was not measured.

### Why P6, P10 and P5 hold across a crash

1. The state machine is unchanged: a share leaves once the batch with its record and all earlier headers is reported as durable.
2. Storage skips the header file's sync only if it finds each header of the batch, byte for byte, in a record of the same batch. Otherwise the batch is durable only after both syncs, and a failed one is repeated at the same offsets.
3. **The header file and the log's last segment together hold the window.** Headers of records are buffered, and the buffer is synced before a segment is closed. A start reads the last segment, and syncs the headers that the file lacks before it opens the log, which can start a segment. No clock takes part in that.
4. If that write fails, the signer still reports those headers, and declines all rounds.
5. No nonce is on disk, so P5 is not involved.

Not covered: damage in the last segment hides the buffered headers behind it, at most about 1,024 and one batch. After a failed sync of the header file and a restart, pages that only the cache holds count as present; a closed segment and then a power loss would lose those.

## The window

It is 49,152 headers per coordinator, 24 times as many, and still 120 s. That takes 6.6 MB of memory for a coordinator that fills it, and nothing more for a slow one. Keeping only fingerprints in memory would need disk reads for each resend and case.

The file keeps its format. A coordinator now has up to 25 regions in place of one, and gets another only while its oldest has not expired. Two hazards came with the size. A signer without a leader could have sent 45 MB at once to the next one, and a busy signer's frequent reports would have made its resend 13 times as fast. Both are now paced by time.

## Archives and the index

A closed segment becomes one zstd frame of the same bytes, so the reader judges torn and damaged ones as before. The archive is synced, renamed, and read back against its checksum before the segment is deleted. While both exist, readers use the segment.

| index | verdict |
| --- | --- |
| A Bloom filter in each archive | A search opens every archive: 77,000 for a billion records. Not built. |
| A key-value store | A second engine and its compactions in every signer. Not built. |
| Sorted fingerprints, merged to 256 segments in a file | Chosen. It is derived data: a search reads whatever no intact file covers. |

Generated logs on a RAM disk of a shared machine, three runs where there is a range:

| | 74,000 records | 682,000 records |
| --- | --- | --- |
| a signer's start, ms | 62 to 69 | 56 to 58 |
| search for the digest of an old record, ms | 199 to 204 | 161 to 254 |
| search by name in 0.3.0, ms | 574 | 4,621 |
| `--full-scan`, ms | 602 | 7,354 |
| bytes per record: archive and index | 297 + 32 | 297 + 32 |

The smaller log was archived across six SIGKILLs, and then verified. What still grows is one directory listing, and one index file to probe for every 3.5 million records. `--name` matches substrings and has no index.

Archiving takes 8 µs a record. The first version decoded whole records and compared the bytes in a separate pass, and took 14% of a busy signer; now it takes 7%. Waiting until a backfill has ended would hide that from a benchmark, but three hours would leave 160 GB uncompressed. The thread has the lowest priority instead.

## Independent check

Signers were upgraded on the data of 0.3.0, beside its gateway and coordinators, and killed 14 times under load. All logs verified. Each of 108,843 signed statements had a record at the threshold of signers or more, and the index found each sampled record.

- A start wrote the last segment's expired headers into the header file again, because the file had overwritten them: 1,190 of 5,486 in one run. The file grew, and their old times kept the whole ring from expiring, so the leader would get it all. A start now takes only each coordinator's window from the segment.
- It also took a header for present if another had the same package hash. It now compares the round id too.
- `--subject` missed a digest in upper case, even that of a statement that had it so, since a record has it in lower case. The query is now converted too.
