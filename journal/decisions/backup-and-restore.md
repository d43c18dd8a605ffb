# Backup, restore and a full disk

## Problem

A backup was an archive of a stopped follower, and a restore was its extraction. That revived revoked tokens, and kept the incarnation
id, so a surviving disk with the same log ids and other entries could join. Separately, `min_free_disk_bytes` stopped only a gateway's
own clients, and replication filled its disk.

## Decisions

**A backup is the snapshot stream,** which already had a version and a digest. A copy of the files would need the engine to stop compacting.

**It is verified by a restore,** not only by its digest, which would miss a state that the program cannot load. That needs room for a
second copy. A backup of 301 MB took 3.6 s with its trial restore (one run, debug build, busy machine).

**A restore works in a staging directory, and renames the state before the log.** In place, a crash between the installation and the
revocations would leave a cluster that starts with the old tokens. A source directory is copied first, since it may be the last disk.

**All tokens are revoked.** The backup cannot know which ones were revoked later.

| a gateway is low on space | result |
| --- | --- |
| The whole cluster rejects requests | One bad disk stops signing, which replication is meant to prevent. |
| It exits | Its supervisor restarts it in a loop, and a cold start needs it to answer probes. |
| It stores nothing from the limit on | If all disks fill together, pending requests cannot finish. |
| It rejects clients at the limit, and stores nothing from half of it | Chosen. |

With a limit of 100 MiB on a 300 MiB file system, 300 requests of 1 MB through another gateway were all signed. Free space fell to 42 MiB,
below the reserve of 50 by what was already accepted or preallocated. After the file system was enlarged, the gateway caught up
without a restart. If a majority is at its reserve, calls to the other gateways fail with 503 and not with `disk_full`.
