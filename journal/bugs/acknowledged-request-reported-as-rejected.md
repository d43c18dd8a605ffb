# An acknowledged request was reported as rejected

**Found by** an independent model's test of the clients.

**Symptom.** A token expired during a wait. All three clients reported a final rejection without an id, and the request was then signed.

**Cause.** Only a timeout kept the id of an acknowledged request.

**Fix.** After an acknowledgement, a rejection or certificate error becomes the timeout error, with the id and the cause. That error already
means an unknown outcome, so callers need no new case.

**Cost.** `sign` exits with 4 in this case, and with 1 only on the rerun.

**Test.** `rejected_poll_leaves_the_outcome_unknown_and_names_the_request` failed before the fix, in both languages.
