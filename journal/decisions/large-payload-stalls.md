# What other requests wait for beside large payloads

Problem: one run of `isolation` had the other groups' p99 at 177 ms beside 9 payloads of 8 MiB, against 115 with 0.3.0, and at 121 against 104 beside 126 of 1 MiB.

All runs here have 600 groups, 400 signers, 900 requests/s and an 80 ms round trip, on one 32-core virtual machine. The three gateways share its disk with each other and with compilers, which ran at a lower priority.

## Where the time went

A profile of three bursts of 9 x 8 MiB, with the uninterrupted runs of 8 ms or more summed over the gateways, in ms:

| threads | 0.3.0 | 0.4.0 | of which the kernel clears new pages, in 0.4.0 |
| --- | --- | --- | --- |
| log writes, apply and large frames | 507 | **897** | 754 |
| Raft and its links | 329 | 428 | 163 |
| segment writers | | **1,291** | 154 |
| HTTP | 695 | 765 | 586 |
| parsing | 1,326 | 834 | 375 |

Every commit waits for the log's write and for the apply of a large entry, and most of both was the first write to fresh memory. 0.4.0 keeps finished payloads in memory until their segment is recorded, so we think that it finds less freed memory to reuse. Two of those allocations were needless:

- The log's buffer shrank to 8 MiB before each write, which is a few bytes less than such an entry. So each one moved to a new 16 MiB and back.
- Borsh doubles a payload's buffer from 1 MiB on. That is twice the pages, in `apply`, at each coordinator and at each signer.

Segments also write each payload to the disk a fourth time, after the log's zeros, the log and the value log. They synced every 2 MiB, where the value log syncs every 1 MiB.

## Changes

The log keeps a buffer for the largest command, which costs up to 10 MiB more memory. A payload is decoded with one allocation. A segment syncs every 1 MiB.
Three alternating runs, with the other groups' p99 in ms. The changes were not timed apart, and the new build also had the other changes since 0.4.0.

| burst | 0.3.0 | 0.4.0 | now |
| --- | --- | --- | --- |
| none | 99, 94, 100 | 107, 251, 129 | 95, 95, 96 |
| 9 x 8 MiB, the process's first | 172, 170, 178 | 214, 163, 182 | 137, 147, 142 |
| 126 x 1 MiB | 188, 95, 101 | 235, 137, 119 | 106, 115, 119 |
| 9 x 8 MiB again | 120, 121, 126 | 187, 151, 154 | **141, 146, 154** |

The controls of 0.4.0 were disturbed. An earlier run with a control of 109 had 171, 159 and 161 for 8 MiB, where 0.3.0 had 136, 137 and 137.

## What is left

**The regression is only partly undone:** a first burst is better than with 0.3.0, and a later one 20 to 28 ms worse. A build with timers, and without the shorter sync interval, showed the rest:

| step that every commit waits for | duration |
| --- | --- |
| the log's write and sync of 8 MiB | 14 ms |
| a small write while two segments are written on each gateway | up to 32 ms |
| `apply` waits for a segment's writer, 10 times in six bursts | up to 26 ms |

Our first guess was that last wait, but it is a thirtieth of the slow log writes' time. It arises when three large results commit within the 40 to 65 ms that a segment takes, and the number of closed segments is part of the commands' meaning.
Not built: pacing the results of large requests at the leader, and one segment writer at a time, which would ease the disk and lengthen that wait.

Tests: `writer_keeps_its_buffer_between_commands_of_the_largest_size` and `decodes_what_borsh_encodes_into_a_buffer_of_that_size`.
