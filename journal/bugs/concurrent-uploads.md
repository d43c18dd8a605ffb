# Overlapping uploads lost a public share

**Found by** an independent model's check of the HTTP API.

**Symptom.** One signer uploaded two groups' shares through two gateways. Both calls got 204, and one share was stored.

**Cause.** Each gateway merged the upload with the stored record outside the log, and the store kept the record with the later time.

**Fix.** That field is now a revision: the stored one plus 1. The unchanged command then rejects the second of two merges of one record, and its
caller gets a retryable 503. The rate limit, which read the time from that field, uses each gateway's monotonic clock.

A gateway of 0.2.0 still proposes the time, which wins over any revision, and what that command does cannot change. So an upgraded gateway answers an upload of public shares with 503
until the command version is 3, and the client repeats it on an old gateway. Each of those runs its own uploads one at a time.

**Rejected.** A revision far in the future would make a later proposal of 0.2.0 conflict, but would itself overwrite an earlier one.

**Cost.** The rate limit holds for each gateway, not for the cluster. During an upgrade, `keys import --online` needs a running gateway of 0.2.0, or waits for the upgrade's end.
Two gateways of 0.2.0 can still overwrite each other's uploads, as before the upgrade; no new code takes part in that.

**Tests.** `concurrent_uploads_through_different_gateways_keep_every_share` and `public_shares_are_not_stored_beside_a_gateway_that_can_overwrite_them`.
