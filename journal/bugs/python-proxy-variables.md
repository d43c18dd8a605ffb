# Unrelated proxy variables broke the Python client

**Found by** an independent model's test of the clients.

**Symptom.** An IPv6 entry in `no_proxy`, or a SOCKS `ALL_PROXY` beside `HTTPS_PROXY`, made `Client()` raise.

**Cause.** The HTTP library builds a route for every proxy variable.

**Fix.** The client selects each gateway's proxy with `urllib.request`, and hands the library only that one. As before, `no_proxy` takes no
address ranges.

**Cost.** None.

**Test.** `test_proxy_variable_that_does_not_apply_is_ignored` failed before the fix.
