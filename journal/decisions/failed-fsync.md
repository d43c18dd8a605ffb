# Recovery after a failed fsync

## Problem

A replica stops when an fsync fails, and its supervisor starts it again. Linux has then marked the unwritten pages clean and kept
them in the page cache. Recovery read them, found valid frames, and called fsync, which succeeded without writing anything. The
replica then acknowledged entries that its disk lacked. This was found by reading the code, not on a failing device.

| file | affected | why |
| --- | --- | --- |
| Log segment, last write | yes | As above. |
| Log segment, erasure of a torn write | yes | The cache shows the frames as erased, and the disk can still revive them. |
| Log segment, header | no | The file gets its name only after the fsync. |
| Store's value log | no | A record enters the index only after its fsync, and the next start overwrites what the index lacks. |
| Store's index journal (fjall) | yes | It is replayed from the cache and appended to, and the log is purged on its word. |
| Signer's audit log | yes | The hash chain continues from a record that is only in the cache. |

## Options

| option | result |
| --- | --- |
| Read with `O_DIRECT` | Needs aligned buffers, is refused by some file systems, and cannot reach fjall's reads. |
| Evict when the fsync fails | Misses a process that is killed between the failure and the eviction. |
| Evict the data directory at every start | Chosen: one call covers every file of every role. A restart then has a cold cache, as after a reboot. |
| Write the last write again | Chosen as well for the log and the audit log (`restart_rewrites_the_last_write`), since eviction is only advice: it skips pages that another process has mapped. |

The log's tests give recovery one image as the cache and another as the disk.
