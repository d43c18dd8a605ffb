# One stalled HTTP/2 stream closed its whole connection

**Found by** a model's reading of the journal.

**How it showed.** A client left one large response unread, and lost its waiting calls on that connection.

**Cause.** The connection held slices of the whole response, so only closing it freed the memory.

**Fix.** A task owns the response and hands out copies of 32 KiB. On a stall it frees the rest, and the stream fails when it is read again. The connection closes only if nothing on it waits or progresses.

**Test.** `stalled_stream_frees_its_memory_and_ends_no_other_call_of_its_connection`.
