# A zeroed sector in the audit log passed as a torn write

**Found by** an independent model's check of blame and signers.

**Symptom.** One zeroed sector hid 195 of 200 records. `audit verify` called the chain intact, and `audit search` printed no note.
Beside a busy signer, `verify` also reported torn writes that did not exist.

**Cause.** The tail was classified by its first line. The bytes did not show where one synced write ended and the next began.

**Fix.** Each record ends with `synced_line_count`. Damage to a line that a later record counts as synced is an error. The reader reads the
first bad line again before it reports anything, and `search` prints the notes. Earlier releases ignore the field.

**Rejected.** Calling any complete line after a gap damage: a disk may write the sectors of one write in any order.

**Cost.** About 25 bytes a record.

**A second bug, found by reading.** If creating the next segment failed after its rename, the writer extended the old segment. A crash then left
a gap in the chain for good. The old segment is now sealed before the attempt.

**Tests.** `lost_sector_before_a_later_write_is_damage_also_after_a_restart`, `writes_during_a_read_are_neither_torn_nor_damage`,
`error_after_the_next_segment_was_created_leaves_no_gap`.

## Damage to the last writes

**Symptom.** No later record covers the last write, or a record of 0.2.0. Zeros there still passed as a torn write, and from a line's start as padding.

**Cause.** A large batch could extend the file, so a crash could leave zeros too.

**Fix.** The writer syncs padding up to 4 KiB beyond each write first, and writes the padding again at a start. A crash then leaves only a prefix of a record before a sector of spaces,
and the reader calls all else damage. A segment of an earlier release follows that rule if it ends in more than 4 KiB of padding.

An independent model's check of the fix found that one leading space still passed. The spaces must now reach a sector boundary (`leading_spaces_are_a_torn_write_only_up_to_a_sector_boundary`).
A second check found that a space and a newline passed: the test accepted any white space, and ended with the line. Now only spaces count, and after a record's prefix they must fill an aligned
sector or reach the end of the file (`spaces_that_fill_no_sector_are_damage`).

**Rejected.** A separate file with the synced line count: a copy of a running signer's directory could hold a later count than its segment, and would look damaged for good.

**Limits.** A last write that reverts to spaces equals a crash before its sync, byte for byte. Only `--expect-hash` shows it (`known_issue_last_write_that_reverts_to_spaces_passes`).

**Cost.** A start writes up to 1.3 MiB of padding. A batch that outgrows the padding takes one more sync.

**Tests.** `overwritten_last_writes_are_damage_also_after_a_restart`, `record_that_is_torn_at_any_byte_is_no_damage`,
`records_overwrite_only_padding_after_a_torn_extension_and_in_a_large_batch`. `recovers_from_a_write_torn_at_any_sector` now tears with zeros only the format of 0.2.0.

## A segment that was cut at a line end

**Found by** an independent model's check of the audit log.

**Symptom.** `head -n` on the last segment removed records, and `audit verify` called the chain intact. A restart then continued that segment.

**Cause.** The reader took the end of the file for padding.

**Fix.** Since the writer syncs padding beyond each write first, no crash ends the file at a line that has `synced_line_count`. That is now an error, and a restart leaves the segment as it is.

**Cost.** A copy whose trailing spaces were removed fails too.

**Limits.** Each of these equals a state that a crash or a stop can leave, byte for byte, so only `--expect-hash` shows it.

| loss | the same bytes as | test |
| --- | --- | --- |
| A cut after a line that 0.2.0 or earlier wrote | a write of that release which extended the file | `known_issue_cut_segment_of_an_earlier_release_passes` |
| The newest segments are deleted | a power loss before their creation | `known_issue_log_without_its_newest_segment_passes` |

**Tests.** `segment_that_is_cut_at_a_line_end_is_damage_also_after_a_restart`, `continues_an_unpadded_segment_of_an_earlier_release`.
`signs_around_declining_members_and_audits_a_log` cut a segment to test `--expect-hash`. It now expects the new error for that cut, and pads it with spaces for the old check.
