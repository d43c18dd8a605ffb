# Unread HTTP/2 bodies were outside the memory budgets

**Found by** an independent model's check of overload.

**Symptom.** 3,000 waiting `GET` calls with a body took a gateway to 3.2 GiB, at budgets of 768 MiB.

**Cause.** [The discarding of a dropped body](http2-rejection-lost.md) began only with the response. Until then h2 buffered up to its window, 1 MiB for each connection.

**Fix.** It begins when the handler drops the body.

**Open.** The same window fills while authentication waits for a leader, which fails after 5 s. A smaller window would limit every upload to that much per round trip, and would let one waiting stream block its connection. A charge for the window would refuse small bodies without `Content-Length` during each election. Neither was built.

**Also measured.** 6,000 partial uploads of 60 kB hold 1.0 to 1.4 GiB: a connection costs 40 to 46 kB, and the buffers that growth frees stay resident. That is bounded, and `docs/api.md` states it.

**Tests.** `waiting_call_over_http2_buffers_no_unread_body`, `known_issue_http2_body_is_uncharged_while_authentication_waits`, `known_issue_partial_uploads_exceed_the_memory_budgets`.
