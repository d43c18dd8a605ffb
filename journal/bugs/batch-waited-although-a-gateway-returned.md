# A batch waited for `Retry-After` although a gateway had returned (K22)

Found by an independent check. One gateway answered a batch's items with 503 while the others were lost, and the Rust client slept on after another had returned.

- **Cause.** A call's own 503 is retried when a probe finds a gateway ready. The items' 503s arrive in a response of 200, and their delay sent no probes.
- **Fix.** That delay probes the gateways, and ends when one is ready that has failed no call in the last 5 s.
- **Cost.** Five probes a second for each gateway, during an outage.
- **Test.** `batch_stops_waiting_for_retry_after_when_a_lost_gateway_returns`.
