# An enlarged object aborted the gateway

**Found by** an independent check of 0.4.0.

**Problem.** With one object extended to 64 GiB, `gateway backup` and `gateway repair` each aborted the gateway in an allocation.

**Cause.** A whole read allocated the size that the store reported. A local file was read in the same way.

**Fix.** The record gives the size before compression and the number of blocks, which bound the file for any compressor. A larger one is damaged, and is not read. The body is streamed up to the announced length.

**Still so.** `object_store` reads the body of an error or a listing whole, so a hostile server could still use memory in proportion to what it really sent, until [a later fix](object-store-responses-had-no-limit.md).

**Cost.** None measured.

**Test.** `enlarged_file_is_damaged_before_it_is_read`.
