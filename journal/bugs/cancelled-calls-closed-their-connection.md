# Cancelled calls closed their HTTP/2 connection (K47)

Found by an independent check. A gateway paused for 0.2 s, a client cancelled 30 calls meanwhile, and 10 stored submissions on that connection got no response.

- **Cause.** The library closes a connection on which more than 20 streams were reset before the server accepted them.
- **Fix.** That limit now equals the 4,096 streams that a connection may have open.
- **Cost.** A connection can hold the headers of twice as many calls, until its task next runs.
- **Test.** `cancelled_calls_do_not_close_their_http2_connection`.
