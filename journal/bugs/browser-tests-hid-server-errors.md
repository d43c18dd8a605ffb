# The browser tests hid server errors

**Found by** an independent model's reading of a changed test.

**Symptom.** An intermittent 500 or a wrong content type failed no browser test.

**Cause.** To hide elections from the page, the driver retried every 5xx and failed call, and replaced the response's headers.

**Fix.** It hides only the read barrier's 503 and a status without a leader or its report, and forwards the headers. Any other 5xx, wrong content type or
failed call fails the test. A poll of the status still gets the previous one after 1 s, since an election can delay it, but the late response is checked.
A second reader found that a status which stayed leaderless or unanswered was replayed for ever. The driver now repeats each such poll, and the test passes only once all have a response with a leader.

**Cost.** None.

**Tests.** `crates/console/tests/driver.js` checks each call of the `stock_tool_chromium` tests.
