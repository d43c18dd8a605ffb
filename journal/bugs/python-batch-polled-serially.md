# A Python batch polled one request at a time

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** At a round trip of 80 ms, 600 of 1,000 requests of 3 KiB timed out after 40 s, although all were signed after 6 s.

**Cause.** The fix for slow uplinks polls large requests by id, and the batch made those calls serially.

**Fix.** A round's first poll waits, and the others run on up to 32 daemon threads that the client's callers share.

**Cost.** Up to 32 more connections.

**Tests.** `test_batch_polls_large_requests_concurrently`.
