# A log without its newest segments looked intact

**Found by** a model's reading of the recovery code, and then shown by the test below.

**Symptom.** With its newest files deleted, a log opened as a shorter one. A single gateway would start without acknowledged requests, and `declare-lost`
and `restore` would count the disk as complete.

**Cause.** Each segment vouched only for its predecessor.

**Fix.** Once a segment's first write is durable, its predecessor's header gets an end mark. A log whose last segment with records has that mark is damaged.

**Failed attempt.** A mark after the last frame made the file longer, so that truncating it by a byte was no longer reported.

**Cost.** One write of 8 bytes per segment, without an fsync. Earlier releases ignore the mark, and their segments have none.

**Test.** `log_without_its_newest_segments_is_damaged` in `crates/replication/src/log/tests.rs`.
