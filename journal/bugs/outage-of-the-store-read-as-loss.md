# An outage of the object store counted as the loss of its objects

**Found by** an independent check of 0.4.0.

**Problem.** Gateways that were replaced by ones without `[archive]` during an outage became ready without the history. `gateway repair` copied every archived segment onto the disk, a backup advised `--skip-lost-segments`, and a restore `--accept-data-loss`.
A misspelled bucket was logged as a missing object.

**Cause.** `export_part` turned every error into `None`, and the restore tested `is_ok()`. Any 404 counted as a missing object, though a proxy without a route sends it too. It is the mistake of [an earlier bug](store-error-reported-as-pending.md) at other call sites.

**Fix.** A read of a segment's file returns `SegmentRead`: found, lost or unavailable. It has no `is_ok`, so each caller had to choose. A peer or an operator's command gets an error for the third case.
A 404 counts only if a listing of the bucket then succeeds and the object is below no prefix. A local file that the gateway may not read is unavailable too, and is still replaced from a peer.
A joining gateway without a store asks again for the data of a segment of which it has only the index file. One with a store takes the data if the listing lacks the object.

A marker object would prove more than a listing: an empty mount point that the `url` names directly still reads as an empty store. It was not built, since existing stores have none, and a store that was recreated empty must be repairable.

**Still so.** A source of release 0.4.0 answers as before.

**A wrong guess.** At first a joining gateway with `[archive]` took only index files while it could not list its store, so that an outage would block no replacement. An independent check replaced all gateways by ones that named another store, which was not up yet, and lost the history. Such a gateway now asks for the data too (`joining_gateway_takes_the_data_while_it_cannot_list_its_store`).

**Cost.** A missing object takes three calls and one more for each other prefix, instead of one. During an outage, `--skip-lost-segments` and `--accept-data-loss` no longer pass over archived segments.

**Tests.** `outage_is_no_loss_for_a_peer_or_a_restore`, `status_404_proves_no_absence_unless_the_bucket_answers`, `joining_gateway_takes_the_data_that_its_own_store_lacks`, `unreadable_file_is_no_loss`.
