# One sync for a batch of shares

## Questions

Written before the machines were started. One machine cannot saturate a disk for 30 signers alone, and `strace` delays each sync by itself.

1. On four machines, of which one has 30 signers on a disk of 50 operations/s: do the changes below bring the longest wait under 3 s?
2. Does the whole unchanged fault check then pass on its 14 machines?

## Problem

The fault check [failed at its saturated disk](power-loss-check.md#the-late-requests-more-syncs-on-a-saturated-disk) (K31). Beside the audit log, a signer synced the header file for each further attempt and for each 1,024 headers, the log's padding, a checkpoint each second, and each bundle.

## Decision

| sync | now |
| --- | --- |
| The header of a further attempt | It is in a `repeated` record, for the first 16 further rounds of a statement. Later ones use the header file, so an endless replay of one statement still adds one record a minute. |
| The header of a round without a share: declined, waiting for the hook, or that of a case | It is written to the header file and not synced. A round that is approved later has it in its record. |
| Each 1,024 headers; the padding; the next segment | Only after a sync of under 10 ms with nothing queued. Otherwise the headers wait for 16,384, and the segment for another MiB. The padding is extended when it takes fewer than eight more batches, and the next batch's sync covers that. |
| A bundle, and evidence against the signer | They wait for up to 30 s while the log's syncs take 100 ms or more. |
| A signer's checkpoint | It is written at once. It is synced and confirmed no earlier than 20 times the last sync's duration after that began, not while the log's syncs take 100 ms, and after about 30 s at the latest. A coordinator's is unchanged. |

| option for the headers | verdict |
| --- | --- |
| A new kind of record | The commands of 0.4.0 would call such a log malformed, and so would a signer that goes back. A further field is ignored, and the signer of 0.4.0 already reads `headers` from any record. |
| Every header in the log | A round that the quota declines would still grow it. |
| Headers in the log only while the disk is slow | The first slow batch would have two syncs, and a fast disk would keep its second one. |
| Headers in the padding, overwritten by the next write | A torn write would lose them, and readers would call the tail modified. |

## Figures

Four virtual machines: 5 gateways and 4 coordinators on 8 CPUs, 120 signers on 8, 30 signers on 2, and the load of 200 requests/s. The signers were 40 ms away, and the 30 signers' disk was limited to 50 operations/s for 7 s at a time. Both are `release` builds.

| programs | longest wait in each period, s |
| --- | --- |
| `358ba0f9` | 7.0 |
| with these changes | 2.0, 1.7, 1.6, 1.6 |

Under `strace`, these calls took over 50 ms in the last two periods:

| call | count | median, s |
| --- | --- | --- |
| The log's direct write | 535 | 0.30 |
| The log's sync | 508 | 0.40 |
| A checkpoint's sync | 59 | 0.8 |
| Any call on `headers` or `audit.head` | 0 | |

So a batch takes 0.7 s, and a share waits for the one before its own too. `audit.head` was suspected, and costs nothing.
The changes were not timed one by one. [The earlier runs](power-loss-check.md#the-late-requests-more-syncs-on-a-saturated-disk) did that with RAM disks.

## The whole check

Both runs used the unchanged scripts and `release` builds, on 14 machines of the [earlier sizes](power-loss-check.md#questions) whose clocks were set first. **Both passed,** with all 82 steps and the restore, and no node panicked.

The first had the build above, and passed with only 0.1 s to spare. The four machines had no adversaries, and so had missed a sync: the slow machine saved at least 12 bundles within the step's first 2.2 s, each with a rename.
Probably the slow members made the coordinators select a demoted cheater. So bundles and evidence now wait too, and the log tells the witness of a slow disk before its own first slow sync.
The second run had those changes, the [fix of slow syncs](../bugs/syncs-that-outlast-the-lease.md) but for its last correction, and all else up to `a7daf4cf`.

| measure | first run | second run |
| --- | --- | --- |
| longest wait at the saturated disk, s | 2.9 | 2.1 |
| P1: signatures; invalid | 140,622; 0 | 140,621; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 | 127,102; 0 |
| P2, P9: timed requests; late | 120,530; 0 | 120,530; 0 |
| P3, P4: pairs of a cheater and a group; excluded | 74; 74 | 75; 75 |
| P5: envelopes; reused nonces | 1,738,908; 0 | 1,779,516; 0 |
| P6: bans | the equivocator | the equivocator |
| P7: replies to the load generator; calls of the recording client; wrong answers | 178,022; 103,917; 0 | 186,132; 105,402; 0 |
| P10: honest envelopes; without an audit record | 1,590,624; 0 | 1,633,664; 0 |
| longest wait in seconds, when all nodes lost power for an outage of 10 s | 12.7 | 15.9 |
| restore: requests; bundles; seconds until five gateways were ready | 67,933; 75 of 75; 4.9 | 67,909; 76 of 76; 6.1 |
| falsifications detected | 38 of 38 | 38 of 38 |

The publication that re-keys the leader took 5.4 s in the first run and 9.9 s in the second, which was not traced. No request waited for it.

## Cost

- A further attempt adds about 650 bytes to the log, and a statement at most 16 of those. It added 250 bytes a minute.
- P6: a power loss within 30 s can drop the header of a round for which the member gave no share. It is still reported within a second, and outlasts a kill.
- A signer that loses power on a slow disk can lack the checkpoints of the last 30 s. That matters only if the gateways go back at that time, and no coordinator has a later one. A promotion that awaits such members waits as long.
- A signer that ends while a bundle waits fetches it again at its next start, and cannot return it to a registry that was restored meanwhile. A kill also drops the evidence files that wait, as it did those that were queued.
- A slow disk keeps up to 2.7 MB of headers in memory, and a segment can be 1 MiB longer.
