# Making the disk space follow the live data

**Problem.** The value log freed a file of 64 MiB only when its last value died. That suited retention, which deletes in order. Since segments, values die when their request finishes, so [one pending request kept a whole file](../bugs/pending-requests-pinned-the-value-log.md).

## The value log

| option | result |
| --- | --- |
| Smaller files | Not built. It divides the waste by a constant, and a store of 0.3.0 would have millions of files. |
| Punch holes for dead values | Not built. It depends on the file system, and each small live value keeps a block. |
| Move values by a log command | Not built. The layout is local to a replica, and a full cluster commits nothing. |
| Store the live bytes with each file's record count | Not built. Release 0.4.0 could no longer open the store before the raise. |
| Scan all locator pages whenever a file may be sparse | Not built. During the move of a large store of 0.3.0, the scan would never rest. |
| Count the pages once after a start, keep the counts in memory, and move the values of the emptiest file | Chosen. No format changes. |

A file counts as sparse at half, so a move frees at least twice what it writes. Two sparse files are tolerated: the newest full file always holds up to 24 MiB that are about to die, and moving those would add a third to the writes of the signing path.

A record moves with its checksum, unverified. Damage therefore stays detectable and repairable, and does not keep its file. The repair takes the writer's lock, or it could write to the location that a record has just left.

A first idea was to run the work on every idle tick. That would have removed files from a store that the start-up checks are about to refuse, since a damaged tree makes live files look dead. So idle work begins only when the gateway has loaded the store.

## A snapshot during the move

| option | result |
| --- | --- |
| The leader pauses the move for its own snapshots | Not enough: the guide recommends a follower for backups. |
| End a snapshot when the disk gets low | Not built. No backup could then be taken during a long move. |
| Read moved values from their segments | Not built. The stream is ordered by table, so it would read each segment three times, perhaps from the object store. |
| Each gateway announces its open snapshots, with a lease | Chosen. |

## The reserve

One limit for all writers would stop the ones that free space, and the index files without which `apply` cannot go on. So there are three classes, in one function.
Imports stop at the log's reserve and not at `min_free_disk_bytes`. Otherwise a cluster whose equal disks are just below that limit could not replace a gateway.
