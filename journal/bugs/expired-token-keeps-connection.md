# An expired token protected a connection from eviction

**Found by** an independent model's check of the API.

**How it showed.** Idle connections that had got only 401 filled `max_connections`, and a valid caller got no answer.

**Cause.** The check ignored the expiry, and was never repeated.

**Fix.** Only a valid token counts. It is checked again every 10 s, and a connection that then shows no other closes after its calls.

**Test.** `connection_whose_token_has_expired_is_replaced`.
