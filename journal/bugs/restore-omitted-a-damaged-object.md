# A restore omitted a damaged object and reported success

**Found by** an independent check of unreleased code.

**Problem.** With one flipped bit in an object, a restore from a data directory exited with 0, named no loss, and left the object out of the new prefix.

**Cause.** The verification only tests that each object exists. The copy that follows reads it, but only logged a loss, and the restore prints no log.

**Fix.** `copy_object` returns a `SegmentRead`, so each caller decides what a loss means. The restore passes the losses of the copy through the same check as the others, which needs `--accept-data-loss`.

**Cost.** The refusal comes after the copy, whose objects are deleted again. With the option, a missing object is reported twice.

**Test.** `restore_from_a_directory_reads_the_store_that_its_source_used`.
