# The console showed requests as pending after they had finished

**Found by** an independent model's check of the console in a browser.

**Symptom.** The list of requests kept its rows through an outage of its gateway, and said "pending" for minutes after the signature.

**Cause.** The list was loaded once, so that rows would not move under the pointer. It and the page of one request fetch their own data, so the rule that an outage
removes all figures did not reach them.

**Fix.** Both are cleared while the gateway is hung or not ready, even if one of their calls is still waiting, and are loaded again afterwards. The list polls its pending rows in place.

**Cost.** Up to 25 further calls in each poll.

**Tests.** `testRequestViewsDuringOutage` and `testPendingRowFinishes` in `crates/console/tests/stall.js`.
