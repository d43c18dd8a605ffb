# Overlapping uploads lost a public share

**Found by** an independent model's check of the HTTP API.

**Symptom.** One signer uploaded two groups' shares through two gateways. Both calls got 204, and one share was stored.

**Cause.** Each gateway merged the upload with the stored record outside the log, and the store kept the record with the later time.

**Fix.** That field is now a revision: the stored one plus 1. The unchanged command then rejects the second of two merges of one record, and its
caller gets a retryable 503. The rate limit, which read the time from that field, uses each gateway's monotonic clock.

**Cost.** The rate limit holds for each gateway, not for the cluster. An upload through a 0.2.0 gateway can still overwrite a concurrent one.

**Test.** `concurrent_uploads_through_different_gateways_keep_every_share`.
