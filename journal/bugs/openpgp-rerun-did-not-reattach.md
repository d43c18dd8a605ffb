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

## The rerun kept a creation time in the future

**Found by** an independent model's check of this fix.

**Symptom.** After one run with a clock that was a day ahead, a rerun with a correct clock succeeded with that signature, which `sqv` and `rnp` reject.

**Cause.** The rerun adopted any creation time, of a stored request and of an existing file.

**Fix.** A file that is dated over a minute ahead of the local clock is not reused. If the gateway's clock agrees that the stored signature is
postdated, the rerun moves to the next idempotency key, as for a refusal. So all reruns share one replacement, and one with a slow clock makes none.

**Option not taken.** A failure would leave the user with no way to sign under that release label.

**Cost.** A machine whose clock is behind needs a gateway to confirm a recent signature file. Once the first signature's time has passed, a rerun without a file gets that one again.

**Tests.** `openpgp_rerun_replaces_a_postdated_signature_once` and `openpgp_rerun_replaces_a_postdated_request_that_is_signed_while_it_waits`.

## A slow clock discarded a valid signature file

**Found by** an independent model's check of the previous fix.

**Symptom.** With a clock 5 minutes behind, a rerun reported a signed file as refused, or signed it again and replaced its signature file.

**Cause.** The local clock alone discarded the file. The gateway's clock was compared only with the request under this run's key, which need not be the file's.

**Fix.** A valid file that is ahead of the local clock is compared with the gateway's clock too.

**Cost.** None beyond the previous fix's.

**Test.** `stock_tool_openpgp_rerun_with_a_slow_clock_keeps_the_signature_file`.
