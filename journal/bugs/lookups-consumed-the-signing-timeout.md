# Look-ups consumed the timeout of `sign`

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** With 3,000 `openpgp` files at a round trip of 150 ms, a timeout of 20 s expired before the first submission, in every rerun.

**Cause.** All look-ups of earlier requests, 32 at a time, preceded the batch.

**Fix.** `Client::sign_stream` submits each request once it has its key, and 128 look-ups run at a time.
Several batches would not do: serial ones wait behind a pending request, and concurrent ones exceed the bound on uploads.

**Cost.** Up to 128 connections for look-ups over HTTP/1.1.

**Tests.** `unanswered_lookup_does_not_delay_the_other_files`.

A later check found that those connections used up an open-file limit of 256. `sign` now raises its soft limit, and lowers the number of look-ups to a quarter of the limit,
divided by the number of gateways (`lookups_stay_within_the_open_file_limit`).
