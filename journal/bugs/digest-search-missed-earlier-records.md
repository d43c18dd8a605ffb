# A search by digest missed the records of earlier releases

**Found by** an independent check.

**Symptom.** A signer of 0.3.0 signed a file. After the upgrade, `audit search --subject sha256:HEX` printed nothing and exited with 0.

**Cause.** Those records have no `digest_count`, which the search and the index both read as 0: a complete, empty list.

**Fix.** A search for `ALGORITHM:HEX` prints each record that has neither `digests` nor `digest`, and counts it among those that may not match. A search by name does not, since those records have their names.
A note alone was rejected: a script that reads the JSON would still see an empty list.

The index has a key for such records, and so version 2. A search ignores a file of another version and reads its segments, and the signer builds it again at its start.

**Cost.** One pass over the archives after the upgrade, at the lowest priority, of about 0.1 s a segment. `--since` leaves the earlier records out of a search.

**Tests.** `search_by_digest_finds_a_record_without_digests_and_one_by_name_does_not` and `index_of_release_0_4_0_hides_no_record_and_is_rebuilt`.
