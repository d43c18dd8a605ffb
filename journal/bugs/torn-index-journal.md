# A torn write of the index journal prevented every start

**Found by** an independent model's check of the core.

**How it showed.** A simulated power loss kept later blocks of the journal and lost one unsynced block inside a large value. Each start then
failed with `JournalRecovery(ChecksumMismatch)`, although the replicated log held everything.

**Cause.** The store assumed that a crash leaves a prefix of the journal. fjall cuts off a batch that does not parse, but refuses one that parses
and fails its checksum.

**Fix.** `backend/index_journal.rs` walks the journals before fjall opens them, and cuts the newest at its first invalid batch. Sequence numbers have
no checksum, so they must rise. Older journals were synced at their rotation, so an invalid batch there is refused. Nothing records how far the newest
was synced, so the removed bytes are kept in `state/journal.tail`. If the log no longer has those writes, the gateway recovers from its peers or exits.

**Not chosen.** Emptying the journal loses synced writes against which the log was purged.

**Test.** `torn_journal_write_is_cut_off_and_kept` and `gap_before_the_newest_journal_is_refused`.
