# A zeroed sector in the audit log passed as a torn write

**Found by** an independent model's check of blame and signers.

**Symptom.** One zeroed sector hid 195 of 200 records. `audit verify` called the chain intact, and `audit search` printed no note.
Beside a busy signer, `verify` also reported torn writes that did not exist.

**Cause.** The tail was classified by its first line. The bytes did not show where one synced write ended and the next began.

**Fix.** Each record ends with `synced_line_count`. Damage to a line that a later record counts as synced is an error. The reader reads the
first bad line again before it reports anything, and `search` prints the notes. Earlier releases ignore the field.

**Rejected.** Calling any complete line after a gap damage: a disk may write the sectors of one write in any order.

**Limits.** Damage within the last write, or followed only by records of 0.2.0 or earlier, is still noted as a torn write.

**Cost.** About 25 bytes a record.

**A second bug, found by reading.** If creating the next segment failed after its rename, the writer extended the old segment. A crash then left
a gap in the chain for good. The old segment is now sealed before the attempt.

**Tests.** `lost_sector_before_a_later_write_is_damage_also_after_a_restart`, `writes_during_a_read_are_neither_torn_nor_damage`,
`error_after_the_next_segment_was_created_leaves_no_gap`.
