# An archived segment returned after a kill

**Problem.** A cluster test failed once in about a dozen runs of CI. It kills a gateway right after that has archived two segments, makes the object store fail, and expects 503 for the oldest request. The gateway returned the request.

**Cause.** The data file was removed once the object was verified, but the segment's record could still be in the write buffer, which is flushed after 200 ms. The restarted gateway replayed the log and wrote the file again.
Nothing was lost, and the answer was right. With the flush delayed to 20 s the test failed in the same way at the first try.

| option | result |
| --- | --- |
| Let the test wait for the flush | It has no event for that, and a fault test would have been loosened |
| Persist the tables before a segment with a newer record is archived | Chosen. The test passes unchanged, with the delayed flush too. With the default of 16 GiB of local segments, that is one flush for about every 2,000 segments |
