# Requests of a retired client key stayed pending for a day

**Found by** an independent model's check of the core.

**Symptom.** After a rotation of a client's key, its pending request was neither signed nor refused, and a rerun of `sign` under the new key reattached to it.

**Cause.** The leader handled only the keys of former gateways. Members decline any retired key, but with a transient decline.

**Fix.** The leader refuses such a request as `authorization_revoked`, so `sign --retry-refused` submits it anew. A requester or format that an edition only removes from
one group still leaves its requests pending until their deadline or their cancellation: a leader cannot tell that from an addition which it has not loaded yet.

**Test.** `requests_of_a_retired_client_key_are_refused` replaces a test which required only that such a request gets no new authorization.
