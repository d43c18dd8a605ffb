# The status showed a backfill's waits as the releases'

**Found by** an independent check, which ran a backfill beside live requests whose p99 was 96 ms. The overview and `/v1/status` showed 357 ms, and 200 pending.

**Cause.** The store's activity summary did not know a request's priority. Backfill waits by design, and outnumbers live requests.

**Fix.** The percentiles and the longest wait cover live requests alone, and new fields give the backfill's p99 and its part of the backlog.
`pending_request_count` and `oldest_pending_unix_ms` still cover both, since procedures wait for them to reach zero.
The oldest live request comes from an ordered set of its own: a scan past 100,000 backfill requests would hold the store's lock.

**Tests.** `status_reports_backfill_apart_from_live_requests`, and the tiles in the console's `stall.js`.
