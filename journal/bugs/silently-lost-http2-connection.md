# The Rust client kept a silently lost connection for 20 s

**Found by** an independent model's test of the clients.

**Symptom.** After a middlebox dropped its HTTPS connections without a reset, calls timed out although new connections worked.

**Cause.** A timeout resets only its HTTP/2 stream, and the ping that closes the connection had the library's timeout of 20 s.

**Fix.** On the connections for small bodies, the ping has the response timeout. Those for bodies of over 8 KiB keep 20 s, because a ping
waits behind an upload, and a shorter timeout would restart uploads that progress.

Instead, an upload that times out replaces that pool, so its repetition gets a new connection. Uploads in progress keep the old one.

**Cost.** A body still waits for its own timeout, which allows for 128 kbit/s, or for the ping: 3.6 s at 9 kB, and about 23 s from 320 kB. The client cannot tell a lost connection from a slow upload sooner.

**Tests.** `silently_lost_connection_is_replaced_before_the_default_keep_alive_timeout` and `large_body_leaves_a_lost_connection_before_its_ping_timeout` failed before their fixes.
