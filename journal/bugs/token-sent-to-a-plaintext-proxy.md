# A token reached `HTTP_PROXY` in clear text

**Found by** an independent model's test of the clients.

**Symptom.** With an `http` and an `https` URL together, the command line sent the calls for the first through the proxy.

**Cause.** Proxies were disabled only if every URL was `http`.

**Fix.** Each URL has the connection settings of its own scheme.

**Cost.** None.

**Test.** `http_url_beside_an_https_url_uses_no_proxy` failed before the fix.
