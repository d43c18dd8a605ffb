# The Rust client kept a silently lost connection for 20 s

**Found by** an independent model's test of the clients.

**Symptom.** After a middlebox dropped its HTTPS connections without a reset, calls timed out although new connections worked.

**Cause.** A timeout resets only its HTTP/2 stream, and the ping that closes the connection had the library's timeout of 20 s.

**Fix.** On the connections for small bodies, the ping has the response timeout. Those for bodies of over 8 KiB keep 20 s, because a ping
waits behind an upload, and a shorter timeout would restart uploads that progress.

**Cost.** A large body can still wait about 23 s for a new connection.

**Test.** `silently_lost_connection_is_replaced_before_the_default_keep_alive_timeout` failed before the fix.
