# A stale audit segment replaced its complete archive

**Found by** an independent check.

**Symptom.** A signer's directory was copied twice to one destination, by a copy that deletes nothing. The backup had an early `00000001.jsonl` and the complete `00000001.jsonl.zst`.
A signer that started with it compressed the early file over the archive, and thousands of `signed` records were gone.

**Cause.** The code assumed that only a crash leaves both files, and that they are then equal. Readers and the archiver preferred the plain one, and the archive was written with a replacing rename.

**Fix.** An archive is created with a rename that cannot replace. One function, `audit/duplicates.rs::select_file`, decides for the readers, the archiver and the writer: the file that the next segment continues wins, and otherwise the one with more verified lines.
The other is deleted only if it has the same bytes, or if its lines begin the winner's and only padding follows. Otherwise it gets the extension `.conflict`, and `audit verify` and `audit search` name it.

"The archive always wins" was rejected. After a restore a signer uses a number again, so the same backup can hold an archive of the lost history beside the plain file of the present one.
The writer needed the rule too: with a backup that lacked the next segment, it appended to the stale file. And a new segment replaced a file of its number that was copied in while the signer ran.

**The same pass stopped at its first error,** so one unreadable segment kept all later ones uncompressed. Each now fails alone.

**Cost.** One more `stat` for each segment that is read. Where both files exist, each is read twice more.

**Tests.** `earlier_state_of_a_segment_neither_hides_nor_replaces_its_archive`, `diverged_or_damaged_version_of_a_segment_is_kept_and_reported`, `new_segment_replaces_no_file_with_records` and `unreadable_segment_does_not_stop_the_later_ones`.
