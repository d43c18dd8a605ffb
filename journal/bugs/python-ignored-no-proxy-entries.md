# The Python client ignored entries of `no_proxy`

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** `127.0.0.1/32`, `localhost,*` and `https://HOST` no longer bypassed the proxy.

**Cause.** urllib's `proxy_bypass` had replaced the HTTP library's look-up, and knows none of these forms.

**Fix.** `_proxies.py` also matches them.

**Cost.** A range now covers all its addresses, as on the command line.

**Tests.** `test_no_proxy_takes_address_ranges_and_urls`.
