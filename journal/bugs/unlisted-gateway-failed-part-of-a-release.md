# A gateway that its group does not list failed part of a release

**Found by** an independent model's test of the clients.

**Symptom.** A group listed two of three gateways as requesters, and `sign` failed a third of its files with `authorization_required`.

**Cause.** The clients took that 403 as final, although it depends on the gateway.

**Fix.** Both clients count it as a failure of that gateway and move on, at most twice for each other URL. Waiting until every gateway has
given it would turn the error into a timeout while one is down.

**Cost.** A group that lists no gateway gets its 403 after five calls with three URLs. The gateway is avoided for 5 s for other groups too.

**Test.** `gateway_that_cannot_authorize_is_left_for_one_that_can` failed before the fix, in both languages.
