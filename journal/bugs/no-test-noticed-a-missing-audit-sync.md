# No test noticed a missing sync of the audit log

**Found by** an independent review of the checks. The product was right.

**Cause.** The tests of P10 kill the signer, which leaves the page cache, or run the state machine without its driver. Without the `fdatasync`, all passed.

**Fix.** `share_leaves_only_after_the_sync_of_its_record` runs the real driver in a program that replaces `fdatasync`. That keeps the segment as it was when the last completed sync began, and a hook compares each share with it just before it leaves.
Syncs of 0, 2 and 30 ms cover both the signing thread's own sync and the log's thread.

Failing the call with `strace` was rejected: it needs that tool, and shows neither a sync that precedes the write nor a share that overtakes a slow sync.
