# Requests of a retired client key stayed pending for a day

**Found by** an independent model's check of the core.

**Symptom.** After a rotation of a client's key, its pending request was neither signed nor refused, and a rerun of `sign` under the new key reattached to it.

**Cause.** The leader handled only the keys of former gateways. Members decline any retired key, but with a transient decline.

**Fix.** The leader refuses such a request as `authorization_revoked`, so `sign --retry-refused` submits it anew.

**Test.** `requests_of_a_retired_client_key_are_refused` replaces a test which required only that such a request gets no new authorization.

## A requester or format that is only removed from a group

**Symptom.** Its requests stayed pending until their deadline, which is a day by default.

**Cause.** A leader could not tell a removal from an addition that it has not loaded yet.

**Fix.** Followers already report their serials. The leader refuses a request that is 5 s old while all gateways report no later edition than its own.

**Rejected.** Storing the serial with each request needs a new log command, and would not cover stored requests. Ignoring a gateway that is down could refuse what it accepted under a later edition.

**Limit.** While a listed gateway is down or runs 0.1.0, such a request waits for its return, or for the deadline.

**Tests.** `requests_of_a_removed_requester_or_format_are_refused`, `request_that_a_later_edition_may_allow_is_not_refused`.
