# Slow uploads held five times their charged memory

**Found by** an independent model's check of full disks and overload.

**Symptom.** 1,200 uploads that had each sent 230 kB of 1.9 MB took a gateway to 1,350 MiB, with 263 MiB charged.

**Cause.** The [early growth of the buffer](body-buffer-copies.md) assumed that reserved pages are not resident. mimalloc requests transparent huge pages, so they are.

**Fix.** `try_reserve` charges each new capacity before it allocates it.

**Cost.** An upload holds its whole `Content-Length` of its token's budget once a ninth has arrived, so concurrent uploads get 503 sooner.

**Test.** `partly_received_body_is_charged_for_its_whole_buffer`.
