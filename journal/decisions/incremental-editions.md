# An edition costs its change

## Problem

Only the log's cost followed the change of an edition ([editions-in-the-log](editions-in-the-log.md)). `scripts/measure/time-editions.py` adds one 10-of-15 group with the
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
| Signatures for release 0.3.0 | Unless the registry opts out (at first only on request: see the last section). A gateway refuses an edition without them while such a node is connected. | Always: they hash the JSON of all extracts, 5 GB at 100,000 groups, since each covers its whole content. |
| Signatures of extracts | One for each signer, as before | One signature of a Merkle root. It would save 260 kB and 2,500 verifications an edition, which do not grow with the groups, and would need a second kind of offer. |
| What `manifest sign` reads | The whole edition, from a binary snapshot | Only the change, with digests from the build: the offline key would sign what it cannot see. |
| What the plan lists | With `--incremental`, only new and changed groups | The whole plan has 25 MB of TOML at 100,000 groups. |
| Enrollments in an incremental edition | Only on request | Always: one covers all of a signer's groups, so one new group would change 48 MB where 15 signers are in every group. |
| A node's copy | A snapshot, and one file of changes that is replaced atomically | An appended journal, which cannot tell a torn end from damage. |
| When a start may skip the `manifest` file | It has an earlier serial, or a recorded SHA-256 | Its size and times, which two quick writes can share. |
| Counts for status and scrapes | Kept between calls, and corrected for the groups with an exclusion or a stall | A count every second in the background: it would lag, and scan an idle cluster. |
| A group's descriptor | Built at its first use | Lazy records too, with a table of their keys in the snapshot. It would bring build and sign closer to constant time, but a start would trust that table, and every scan would need a second view of a group. |

## Results

The same script with `--incremental`, without the first edition after a whole one, which converts the JSON once (4.4 s at 100,000 groups). The machine's load average was
90 to 180, and the CPU time of one restart varied twofold between runs.

| after: groups, signers | 4,000, 2,500 * | 20,000, 2,500 | 100,000, 2,500 | 4,000, 15 | 100,000, 15 * |
| --- | --- | --- | --- | --- | --- |
| build, s | 0.1 | 0.2 | 0.6 to 0.9 | 0.1 | 0.4 to 0.8 |
| sign, s | 0.15 | 0.2 to 0.3 | 0.7 to 0.9 | 0.1 | 0.5 |
| publish, s | 0.2 | 0.2 | 0.2 to 0.3 | 0.05 | 0.1 |
| all members enroll, s | 0.1 to 0.2 | 0.1 | 0.2 | 0.6 to 0.7 | 17 |
| first signature, s | 0.03 | 0.03 | 0.03 | 0.04 to 0.2 | 0.1 to 0.5 |
| **plan to signature, s** | **0.6 to 0.7** | **0.7 to 0.8** | **1.8 to 2.3** | **0.9 to 1.0** | **18.7** |
| longest live wait, ms | 46 | 27 | 46 | 55 | 607 |
| gateway's restart, s | 0.3 | 0.8 | 1.3 | 0.2 | 1.0 |
| gateway's peak memory, MB | 196 | 321 | 709 | 180 | 989 |
| status: median, longest, ms | 12, 21 | 11, 39 | 8, 12 | 6, 15 | 2, 6 |
| scrape, ms | 7 | 5 | 4 | 4 | 2 |
| page of groups, ms | 26 | 15 | 14 | 22 | 5 |
| coordinator's restart, s | 2.5 | 2.5 | 3.9 | 0.5 | 1.2 |
| signer's restart, s | 0.05 | 0.05 | 0.07 | 0.2 | 2.4 |

The columns with * precede the lazy descriptors. A coordinator waits up to 2 s for the signers that do not run. In a quieter minute, an earlier build
added a group to 100,000 in 1.1 to 1.8 s. The target is 2 s: 2,500 signers are at that limit, and 15 signers miss it.

Each change by itself, at 100,000 groups and 2,500 signers:

| change | gain |
| --- | --- |
| Shared records, binary changes, the snapshot and the kept counts | An addition works, in 3.1 to 3.4 s. A restart takes 0.6 s and not 13, and status 7 ms and not 271. |
| mimalloc in the `manifest` commands, a parallel load, and a flat table of memberships for extracts | Build from 1.1 to 0.3 to 0.9 s, and sign from 1.3 to 0.4 to 0.7 s |
| A signer with an unapproved group polls its approvals often at first | The first signature from 0.40 to 0.03 s |
| Decoding in batches, and one allocation for each member's name | A restarted gateway takes 720 MB and not 750. The estimate was 230 MB less. |
| Descriptors at their first use | A restarted gateway takes 546 MB and not 720, and one after five editions 709 MB and not 951. |

## Wrong guesses

- The load of a snapshot looked bound by hashing. With glibc, 44% of `manifest sign` was the kernel, where threads waited for each other's `mprotect` and page faults.
- Sharing records seemed enough for a gateway's memory. The resolved descriptors were as large as the records.

## What still grows with the groups

- Build and sign each load the snapshot, which takes about 2 s of CPU time at 100,000 groups, on all cores. A node copies its index of groups and hashes 32 bytes for each.
- **A member of all groups** parses and writes its whole approvals (90 MB), and signs and uploads an enrollment in all its groups (3.2 MB in the log). One `manifest enroll` took
  about 10 s of CPU time, half of it in the kernel's compaction of memory, since 15 of them shared one machine. Enrollments that only add, and approvals as a snapshot with changes, would remove both.
- A node's first start checks every group's shares, at 0.6 ms of CPU time each.
- A retired group keeps its record, about 2.5 kB in memory, since its evidence must stay checkable.

## Independent check

Each find was shown with the commands of the setup guide, on separate processes.

| find | change | rejected |
| --- | --- | --- |
| A signer of 0.3.0 that was offline during a publication stayed on the earlier serial, and so kept a removed format. | `manifest sign` signs for 0.3.0 unless it gets `--upgraded-nodes-only`, which the figures above need. | Refusing while any node is offline: among thousands of signers one always is. Recording each node's release in the log: a node can go back. |
| A node that fetched an incremental edition just after a whole one had replaced it got no answer. It loaded the later one only after the transfer's timeout: 10 s, against 0.3 s with whole editions alone. That timeout grows by 4 s for each MiB of the node's part. | The gateway answers with an empty transfer. | |
| An incremental plan replaced a gateway and named the new one in `group_defaults`. The build succeeded, and that gateway answered 403 for the existing groups. | The build fails, and names the groups. | Adding the gateway to the omitted groups: at 100,000 groups that change exceeds a publication. |
| `manifest enroll --online` left a replaced gateway in the member's file, which a signer with an empty `data_dir` dials. | It replaces the file when the gateways differ. | |

A signer, a coordinator and a gateway that had missed seven editions of both kinds caught up, and so did a cluster that was restored from the backup of an incremental edition.

The safe default has a cost. At 20,000 groups and 2,500 signers, on 4 CPUs of the loaded machine, `manifest sign` took 3.2 to 4.2 s in three editions, and 0.4 s without the signatures for 0.3.0.
