# A member whose fsync took 5 s nearly stopped its groups (K9)

**Found by** an independent check, as the limit of [an earlier fix](slow-signer-disk.md).

**Symptom.** With exactly 10 of 15 members running, 7 s for each sync of one of them, and 10 requests/s, 0.6 were signed a second.

**Causes and fixes.** Each hid the next, which is why the earlier attempt with longer leases alone gained nothing. The figures are from single runs of real processes on a shared machine, over 60 s for the first two rows and 100 s for the others. They include the start of the fault.

| cause | fix | signed/s with this and the rows above |
| --- | --- | --- |
| | | 0.6 |
| The leader cancels a dispatch after 5 s. The coordinator then forgot the request, and completed its attempt in vain. | It remembers a cancelled request that has an attempt of a second or more which can complete, as it did for large ones, and sends the signature. | 1.1 |
| An extension of the audit log had a sync of its own. Two in a row counted as a hung disk, so the signer declined the shares that it held. | Each sync has its own timeout. On a busy disk, the next batch's sync covers the extension. | 4.6 |
| Signatures came once in each sync, and the group's circuit opened in between. Each released two requests, often ones that were already in flight. A burst also extended a young log in steps of 64 KiB, each with a sync. | A signature that outlasts its lease keeps the circuit closed for as long again, and a burst gets one extension. | 8.3 |

In the last run the group kept up from about 55 s on, with a median wait of 12 s. The 25 requests that outlasted the client's timeout of 40 s had all arrived in the fault's first 7 s.
That run measured a signature's time from its last dispatch. The test of the circuit then showed that a released request is often dispatched again just before its signature, so the time now counts from its arrival.
With that, a development build signed 7.7 a second and kept up from about 75 s on. It signed nothing from 17 to 45 s, which was not traced, and 91 of 999 requests outlasted the timeout.
The simulator had kept up after the first fix alone, since it has no files and syncs each batch by itself.

The rows from the second on also have the limit on a member's unverified attempts. Without it, a coordinator sent the slow member a further package of each request every second.

**Cost.** A coordinator can send a signature that the leader no longer needs. A group that stops signing within 20 s after a slow signature, as after a partition, has its new requests dispatched for that time, within its credit.

**Limit.** A sync of over 10 s still counts as a hung disk, and its member declines.

**Tests.** `members_with_syncs_of_seven_seconds_sign_every_request`, `members_with_slow_syncs_keep_up_with_a_steady_load`, `slow_signature_keeps_the_circuit_closed_for_as_long_again`, `padding_without_a_sync_of_its_own_stays_ahead_of_growing_writes` and `burst_needs_one_extension`.
