# A returned audit segment kept the index of a shorter one

**Found by** an independent check of the repair of a lost end, before that was released.

**Symptom.** `audit/` went back to an early copy, and the signer recorded the loss. The operator put the complete segments back. `audit verify` then passed, but a search missed their records, and the member signed a list that lacked them.

**Cause.** The signer had compressed and indexed the shorter segment, and the index knew a segment only by its number. Release 0.4.0 had the same fault for any archive that was replaced by hand.

**Fix.** The index has each archive's size and zstd checksum. The one test by which a search or a list skips a segment compares them, and the signer indexes a replaced archive again.
The modification time would need no `open`, but a copy of the log would lose its whole index.

**Cost.** An `open` and a read of 4 bytes for each segment that is skipped, and for each archive when a segment closes. Not timed.

**Test.** `index_of_a_shorter_segment_hides_no_record_of_the_returned_one`.
