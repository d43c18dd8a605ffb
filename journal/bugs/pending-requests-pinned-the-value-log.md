# A few pending requests filled the disk

**Problem.** An independent check sent one small request to a group that could not sign, for each 32 MiB of other groups' payloads. Sixty of them kept 1.9 GB of the value log, and all groups got `disk_full`. Cancelling them freed nothing.

**Cause.** A file of the value log was removed only when all its values were dead, and no value ever moved. Three more things kept the disk full:

- A finished request leaves the value log when two later segments have closed, which takes the requests that a full gateway rejects.
- Dead files were removed only by a batch with changes, so not by a gateway that stores nothing.
- An open snapshot kept every file that died after it began, also those that it could never read.

**Fix.** The writer moves the last values out of mostly dead files, after each batch and once a second while idle ([the decision](../decisions/disk-space.md)). A snapshot keeps only the files that existed in its epoch.
The late release of finished requests stays: it holds at most three segments, 24 MiB, which no longer keep the files around them.

**Cost.** One look-up in a small map for each written or deleted value, on the writer's thread. Nothing moves while requests finish roughly in order. Otherwise a move writes at most one byte for two that it frees. After a start, the locator pages are read once, for up to 20 ms after each batch.

**Tests.** `crates/store/src/backend/reclamation_tests.rs`.
