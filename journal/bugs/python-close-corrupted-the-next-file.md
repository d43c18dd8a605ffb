# A closed Python client read from and wrote to other files

**Found by** an independent model's check of the clients.

**Symptom.** After a `with Client(...)` block over HTTPS, the next file that the process opened lost bytes to another reader, so a
wrong digest was signed with success. A file that was open for writing got a TLS alert written into it.

**Cause.** `close` closed all sockets while threads of abandoned attempts and probes were inside OpenSSL, which keeps the descriptor's
number. By reading, the HTTP library's pool can do the same without `close`: any thread closes a connection that it finds expired,
although another thread may have just been given it.

**Fix.** `_connections.py` lends each connection to one thread, and only that thread closes it. `close` shuts the connections in use
down through a duplicate descriptor, which releases no number. A connection that completes later is shut down before it sends a byte.

**Options not taken.** Letting the last thread close a shared pool leaves uploads running after `close`. Joining the threads makes
`close` wait for the connect timeout of a lost gateway.

**Cost.** Two descriptors for each connection, and at most 32 idle connections for each gateway.

**Tests.** `test_closed_client_does_not_touch_the_files_that_are_opened_next` failed before the fix.
`test_close_ends_the_connection_of_a_call_in_progress` covers the shutdown.
