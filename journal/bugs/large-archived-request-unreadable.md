# A large archived request could not be read over a slow link

**Found by** an independent check of 0.4.0.

**Problem.** At 10 Mbit/s, each read of an archived request of 8 MB got 503, and then failed all other archived reads for 5 s.

**Cause.** A range of any length had 5 s. Any timeout counted as an outage of the whole store.

**Fix.** A download fails after 5 s without a byte. An upload reports no progress through `object_store`, so it gets 90 s and its size at 16 kB/s, which also bounds a download that trickles.
Halfway through a call's last 5 s, a probe is sent, and the timeout starts an outage only if that gets no response either. The same request now takes 6.5 s.

The library's `with_read_timeout` was not used: it does not cover a store in a file system, and its retries hide the timeout from the outage's logic.

**Cost.** An upload whose connection dies silently holds up archiving for up to 10 minutes, instead of 90 s. From a directory, 8 MB arrive in parts of 8 KiB, in 10 to 13 ms against 5 ms for one plain read (five runs, on a shared machine).

**Tests.** `read_lasts_as_long_as_it_makes_progress`, `stuck_read_fails_no_other`.
