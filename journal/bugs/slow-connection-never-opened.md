# The Rust client never opened a connection that takes over 3 s

**Found by** an independent model's test of the clients.

**Symptom.** Through a proxy that needs 3.5 s for a tunnel, `sign` abandoned 75 tunnels and timed out.

**Cause.** The response timeout doubles, and the connect timeout stayed at its initial value.

**Fix.** The connect timeout is ten response timeouts, so the attempt's own timeout decides.

**Cost.** With one URL, a large upload notices an unreachable host after 30 s.

**Test.** `connection_may_take_longer_than_the_response_timeout` had not connected after 45 s without the fix.
