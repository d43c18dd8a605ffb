# Going back to 0.3.0 after the raise discarded the logs

**Found by** an independent check.

**Symptom.** Three gateways were killed within 200 ms of `raised the command version`, or lost power seconds after it, and were started with 0.3.0. Each moved its log aside as damaged, all became ready, and signed requests got 404.

**Cause.** Release 0.3.0 refuses a store at command version 4, but takes a `BeginTerm` entry for damage. The leader appended that entry while the raise was in the store's write buffer or the page cache.
This is [the bug of 0.1.0](rollback-to-0-1-discarded-the-log.md) again. Its fix was deleted with the support for peers of that release, although it guarded the data directory and not a peer.

**Fix.** Each step has its record at the one point that all paths pass.

- The store syncs a batch that raises the command version before any reader sees that version. So whatever depends on a version follows the sync, at every raise.
- The log's writer makes the directory unreadable for 0.3.0 before it writes the first term id. It replaces `removed-learners`, which that release decodes before the log, and no later one reads.
- The members' keys again wait for a durable raise, for a cluster that comes straight from 0.1.0.

**Why the sync alone is too little.** A follower can store the term id before it applies the raise. Two such followers can hold the only copies of a commit, since a leader need not have flushed it, and 0.3.0 would discard both.
Making the follower wait for the raise can deadlock: a new leader learns that the raise is committed only by committing an entry that follows the term id.

**From 4 to 5.** Version 5 adds commands, which the log stores as opaque bytes, and no kind of entry. Release 0.4.0 opens such a log, and exits when it applies the raise, before its gate opens. It discards nothing.

**Cost.** One flush of the index for each raise, and one small file for each disk.

**Tests.** `raise_is_visible_only_once_it_is_durable`, `term_id_is_not_written_while_release_0_3_would_open_the_directory`, and the restored `keys_follow_a_durable_raise_while_a_replica_is_down`.
