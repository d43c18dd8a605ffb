# An `openpgp` rerun signed a cancelled release

**Found by** an independent model's check of the clients.

**Symptom.** If the file's modification time was in the future, or was that of a new checkout, each rerun made a new request, even after `cancel`.

**Cause.** The idempotency key covered the signature's creation time, which is the modification time or the current time.

**Fix.** The key covers the content, the file's name and the release label. A rerun finds the stored request by id, takes the creation time from
its signature, and verifies that signature over its own content. It looks for the key of release 0.2.0 first.

**Option not taken.** A fixed creation time would break the documented one.

**Cost.** Two look-ups for each `openpgp` file. A rerun uploads nothing. The command of 0.2.0 does not reattach to a newer command's `openpgp` request.

**Tests.** `openpgp_rerun_reattaches_whatever_the_modification_time` failed before the fix.
`openpgp_rerun_reattaches_to_a_request_of_release_0_2_0` guards the old key.
