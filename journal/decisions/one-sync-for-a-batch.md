# One sync for a batch of shares

## Questions

Written before the machines were started. One machine cannot saturate a disk for 30 signers alone, and `strace` delays each sync by itself.

1. On four machines, of which one has 30 signers on a disk of 50 operations/s: do the changes below bring the longest wait under 3 s?
2. Does the whole unchanged fault check then pass on its 14 machines?

## Problem

The fault check [failed at its saturated disk](power-loss-check.md#the-late-requests-more-syncs-on-a-saturated-disk) (K31). Five things synced there: the audit log, the header file for each further attempt, the header file for each 1,024 headers, the log's padding, and a checkpoint each second.

## Decision

| sync | now |
| --- | --- |
| The header of a further attempt | It is in a `repeated` record, for the first 16 further rounds of a statement. Later ones use the header file, so an endless replay of one statement still adds one record a minute. |
| The header of a round without a share: declined, waiting for the hook, or that of a case | It is written to the header file and not synced. A round that is approved later has it in its record. |
| Each 1,024 headers; the padding; the next segment | Only after a sync of under 10 ms with nothing queued. Otherwise at 16,384 headers, at a quarter of the usual reserve of padding, and 1 MiB later. |
| A signer's checkpoint | It is written at once. It is synced and confirmed no earlier than 20 times the last sync's duration after that began, and within 30 s. A coordinator's is unchanged. |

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

So a batch takes 0.7 s, and a share waits for the one before its own too. Each signer syncs one checkpoint as a period begins, which it could avoid if the log told it first. `audit.head` was suspected, and costs nothing.
The changes were not timed one by one. [The earlier runs](power-loss-check.md#the-late-requests-more-syncs-on-a-saturated-disk) did that with RAM disks.

## Cost

- A further attempt adds about 650 bytes to the log, and a statement at most 16 of those. It added 250 bytes a minute.
- P6: a power loss within 30 s can drop the header of a round for which the member gave no share. It is still reported within a second, and outlasts a kill.
- A signer that loses power can lack the checkpoints of 20 times a sync's duration, at most 30 s. That matters only if the gateways go back at that time, and no coordinator has a later one. A promotion that awaits such members waits as long.
- A slow disk keeps up to 2.7 MB of headers in memory, and a segment can be 1 MiB longer.
