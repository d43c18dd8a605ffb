# The signer's audit log

Problem: each organization needs its own record of what it signed. 2,500 signers share a disk with the gateways' Raft
logs, a hung disk must stall nobody, and a coordinator can replay one authorization forever.

## Shares wait for their records

An independent check signed once and killed all signers: no log held the record. The first design, in the next section, had accepted
that. A log that lacks exactly the shares before a crash is of little use after a compromise, so P10 now forbids it.

Approval emits the record, the next slice computes the share, and the share is held until its batch is synced. A repeated
statement waits for the first record only. If the write fails, the held share is dropped and the round declined; the record is written later all the
same, so the log may list a share that never left, but not the reverse.

| option | verdict |
| --- | --- |
| Record before the package is verified, to overlap more | The record has no package hash yet, and any malformed package would be logged as signed. |
| Sign, then record | Nothing overlaps. |
| Record between verification and signing | Chosen. The sync overlaps the share, its self-check, its envelope and the following slices. |

The cost, in `measure_cost_per_round` ([signer-cpu.md](signer-cpu.md) has the method). One run each, the two programs taking turns. The
differences include the other changes to the signer since 0.1.0.

| data on | traffic | CPU per round, µs: 0.1.0, now | time to the last share, ms: 0.1.0, now |
| --- | --- | --- | --- |
| tmpfs | single rounds | 464, 556 | 0.54, 0.64 |
| a virtual disk | single rounds | 427, 703 | 0.51, 1.06 |
| tmpfs | bursts of 128 | 159, 170 | 20.2, 17.4 |
| a virtual disk | bursts of 128 | 146, 171 | 19.6, 18.9 |

Without the overlap, the burst took 27.5 ms on the disk. In an earlier run, while compilers saturated that disk, a single round took 4.1 ms. A
signature waits for the slowest of ten syncs, and one machine cannot sync for 2,500 signers, so benchmarks there put their data on tmpfs.

Two more holes of the same kind were closed. The new `audit/` directory was not synced into its parent. And a restart after a failed sync read
records from pages that existed only in the cache.

## The first design: shares did not wait

Taken over from the starting design. A sync before each share would be 9,000 syncs/s at 900 signatures/s, on the
critical path. Records are buffered for a second and written by a second thread, so a crash loses that second. A failed
write, or one outstanding for 10 s, makes the signer decline, which bounds what is signed but not recorded. After an
error the same records are written again at the same offset, because a failed sync may have dropped the dirty pages.

## Preallocation

400 writes of 2,600 bytes with `fdatasync`, over 20 files; three alternating runs on a busy machine:

| layout | CPU per sync, µs | sleeps per sync | median, ms |
| --- | --- | --- | --- |
| append | 131, 144, 144 | 3.9 to 4.0 | 0.54, 0.40, 0.39 |
| `fallocate` | 108, 139, 121 | 3.6 | 0.29, 0.36, 0.34 |
| written padding (chosen) | 99, 102, 101 | 3.0 | 0.24, 0.24, 0.34 |

This ext4 volume has no journal, so the figures show only the saved metadata writes. With a journal, the first two
layouts also force a commit when the size or an extent changes; that was not measured.

A false alarm: `/proc/self/io` charged the padded layout 64 KiB per sync against 6.4 KiB. Writing the padding in 4 KiB
calls removed that, but the device's own counter showed 11 to 12 KiB either way. The charge is for a whole large folio, of
which only the dirty blocks are written. Not changed.

The padding is spaces, not zeros, so that `jq` and `grep` read a live segment. It grows from 64 KiB to 1 MiB at a time, and
a full disk normally shows there, while the buffered records still fit.

## On a disk that the gateways share

T2 allows a p99 of 10 ms without added delay. At 900 requests/s, about 1,450 signers sync each second. On this volume each sync is a data
write, an inode write and a flush, with `O_DSYNC` and with `O_DIRECT` too. The gateways' logs add 3,500 flushes. One run of 7 or 8 s each:

| variant | p50 | p99 | disk busy |
| --- | --- | --- | --- |
| all nodes on one disk | 6.5 | 14.4 | 73% |
| the signers' flush times aligned to 10 ms, so that they share disk flushes | 6.0 | 13.0 | 62% |
| aligned to 40 ms | 5.5 | 13.8, and 42 at p99.9 | 59% |
| audit logs written but never synced; two runs | 6.2, 5.4 | 10.4, 8.0 | 59%, 55% |
| signers' data on tmpfs, gateways on the disk | 5.4 | 8.7 | 54% |
| gateways' data on tmpfs, signers on the disk | 4.4 | 6.0 | 36% |

Either side alone leaves T2 met, and no deployment has 2,500 signers on the gateways' disk. Alignment gains about 1 ms, within the noise, and
only there, so it was not kept. The sync stays.

## Torn or modified

Truncating at the first bad line would let a restart erase an edit and everything after it. A damaged segment is never
written again; the chain continues in a new one. The reader tells the two cases apart from the bytes: a torn line has no
line end, starts with padding or contains a sector of it, and any other bad line is a modification. Someone who can write
the files can still imitate a tear in the last segment, or rebuild the chain. Signing the chain would not help, since the
key is on the same machine. `--expect-hash` with a hash kept elsewhere does.

## Replays

A statement among the last 4,096 only increments a counter, which is written once a minute. A coordinator that cycles
through more authorizations than that is bounded only by its rate limit, and by the policy's `rate_limit` if one is set
(`known_issue_cycle_of_replayed_authorizations_grows_the_audit_log`). That is open:

| option | why it was not built |
| --- | --- |
| A larger window | The coordinator sees every authorization, so it only waits longer. |
| A Bloom filter | A false positive lets a share leave without its record. |
| An index of all statements on disk | It is a second store with its own recovery, read before each first share. A statement that is requested again later would also get no record with its request id. |
| Authorizations that expire | They need a new signed object from every requester, and members' clocks. |

A full disk makes the signer decline. It loses no record and signs nothing unrecorded.
