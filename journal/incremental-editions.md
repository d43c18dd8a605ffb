# An edition costs its change

## Problem

Only the log's cost followed the change of an edition ([editions-in-the-log](editions-in-the-log.md)). `scripts/time-editions.py` adds one 10-of-15 group with the
operator's commands, beside one client that signs in a loop. These are single runs on 12 CPUs of a shared Zen 5 with a load average above 50, with all files on a RAM disk.
The last column had 4 CPUs. With 2,500 signers only the new group's members run.

| before: groups, signers | 4,000, 2,500 | 20,000, 2,500 | 4,000, 15 | 20,000, 15 | 100,000, 2,500 |
| --- | --- | --- | --- | --- | --- |
| build, s | 1.5 | 6.1 | 1.6 | 10.3 | the plan is too large |
| sign, s | 0.9 | 3.8 | 1.2 | 5.4 | |
| publish, s | 2.3 | 7.3 | 1.4 | 6.9 | |
| all members enroll, s | 0.1 | 0.3 | 6.8 | 34.9 | |
| first signature, s | 0.9 | 1.9 | 0.03 | 0.03 | |
| **plan to signature, s** | **5.8** | **19.5** | **10.9** | **57.4** | |
| longest live wait, ms | 57 | 108 | 143 | 185 | |
| gateway's restart, s | 1.1 | 2.9 | 0.7 | 2.6 | 13.2 |
| gateway's peak memory, MB | 260 | 755 | 239 | 740 | 2,720 |
| status: median, first call, ms | 17, 62 | 66, 346 | 5, 287 | 17, 6,218 | 271, 5,332 |
| scrape, ms | 11 | 54 | 4 | 11 | 271 |
| page of groups, ms | 8 | 15 | 17 | 15 | 43 |
| signer's restart, s | 0.02 | 0.04 | 0.5 | 2.3 | 0.1 |

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| The unit of transfer and storage | One binary change, as splices of three lists. A whole edition is a change from nothing, so files, the log, links and HTTP share one format. | The log's linked records, in JSON: a gateway would have had to scan 100,000 index entries to find what changed, and every other place needed a second format. |
| The digest | The SHA-256 of the records' cached hashes: 3.2 MB at 100,000 groups | The multiset hash that the log had. Its update takes constant time, but a start maps each record to a curve point, and an extract's digest would need stored state for each signer. A Merkle tree would save about 2 ms an edition. |
| Signatures for release 0.3.0 | Only on request. A gateway refuses an edition without them while such a node is connected. | Always: they hash the JSON of all extracts, 5 GB at 100,000 groups, since each covers its whole content. |
| Signatures of extracts | One for each signer, as before | One signature of a Merkle root. It would save 260 kB and 2,500 verifications an edition, which do not grow with the groups, and would need a second kind of offer. |
| What `manifest sign` reads | The whole edition, from a binary snapshot | Only the change, with digests from the build: the offline key would sign what it cannot see. |
| What the plan lists | With `--incremental`, only new and changed groups | The whole plan has 25 MB of TOML at 100,000 groups. |
| Enrollments in an incremental edition | Only on request | Always: one covers all of a signer's groups, so one new group would change 48 MB where 15 signers are in every group. |
| A node's copy | A snapshot, and one file of changes that is replaced atomically | An appended journal, which cannot tell a torn end from damage. |
| When a start may skip the `manifest` file | It has an earlier serial, or a recorded SHA-256 | Its size and times, which two quick writes can share. |
| Counts for status and scrapes | Kept between calls, and corrected for the groups with an exclusion or a stall | A count every second in the background: it would lag, and scan an idle cluster. |
