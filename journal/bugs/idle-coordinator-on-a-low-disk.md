# An idle coordinator stopped signing on low disks (K10)

**Found by** an independent check.

**Symptom.** Members whose disks were below `limits.min_free_disk_bytes` declined the only working coordinator for up to an hour, while another was connected and started no round.

**Cause.** The quota compared each coordinator's bytes with those of the one that wrote least, and then declined all its rounds. A coordinator that replays beside an idle honest one has the same counts as an honest one beside an idle one.

**Fix.** What differs is the statements: a new one needs a requester's authorization, so no coordinator can multiply those. A disproportionate coordinator's statements are now looked up, and only those that the log already has are limited.
Memory holds the last 65,536 that were logged on the low disk, and a job reads the audit index for all others. The former allowance, a 64th of the free space an hour, is split: one half before the lookups start, and one for replays.

| option | verdict |
| --- | --- |
| Ignore idle coordinators | One statement an hour defeats it, and a replaying coordinator beside an idle honest one is never limited. |
| Only the statements in memory | A coordinator with a million old authorizations writes 1.2 GB before the first one repeats. |
| Look up every statement on a low disk | A balanced load would wait for reads, and gain nothing. |
| Decline each old statement of a disproportionate coordinator | A request that is retried after a signer's restart would be stuck for an hour. |

**Cost.** On a low disk, a disproportionate coordinator's new statements wait for a binary search in each index file, which was not timed, and their further attempts sync the header file. The two maps take up to 3.5 MB.
A coordinator that was already disproportionate when the disk became low may write a 128th of the free space more than before, once.

**What remains.** An honest re-signing beyond the allowance is declined, since nothing tells it from a replay. A statement whose segment was moved away with its index counts as new once.

**Tests.** `idle_coordinator_stops_no_new_statement_on_a_low_disk`, `coordinator_whose_replays_are_declined_still_signs_new_statements` and `index_finds_the_statements_of_closed_segments`.
The earlier tests of the quota used new statements as replays, and now have an index that holds them all. Each half of the allowance is rounded up to a record, so two coordinators get 16 shares each where they got 15.
