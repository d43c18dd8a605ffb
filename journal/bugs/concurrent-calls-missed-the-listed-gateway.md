# Concurrent calls missed the gateway that their group lists

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** With eight threads and groups that list different gateways, 15% of the requests ended with `authorization_required`.

**Cause.** Retries were counted, and chose their gateway by a failure time that other groups' rejections changed.

**Fix.** In both clients, a request records which gateways rejected it and prefers the others. The error is final once all have returned it.

**Cost.** If a URL is down and all others reject the request, the call waits for that URL until its timeout, since it may be the listed one.

**Tests.** `authorization_required_is_not_final_before_every_gateway_has_returned_it`, in both clients.
