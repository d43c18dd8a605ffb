# The fetch of an issuer's keys used the wrong proxy

**Found by** an independent check. No job could sign if the gateway had `ALL_PROXY` beside `HTTPS_PROXY`, only `HTTP_PROXY`, or the issuer's parent domain in `NO_PROXY`. Signers run the same code.

**Cause.** `ureq` takes the first of three variables for every scheme, and matches an entry of `NO_PROXY` exactly. It has no option for either.

**Fix.** `find_proxy` takes `HTTPS_PROXY`, else `ALL_PROXY`, and applies `NO_PROXY`, as the clients do. The matcher is that of `hyper-util`, which the Rust client's library uses too. Entries such as `*.example.org`, which `ureq` understood, still work.
A value that is no HTTP proxy is now the fetch's error. Before, the fetch connected directly, and it still does with a SOCKS proxy in `ALL_PROXY`.

**Cost.** A node that reached its issuer through `HTTP_PROXY` alone needs `HTTPS_PROXY`. The first version ignored `ALL_PROXY` too, in the wrong belief that the clients do.

**Tests.** `fetch_selects_its_proxy_by_scheme_and_host`, and `test_key_fetch_uses_no_proxy_of_another_scheme` with a real gateway.
