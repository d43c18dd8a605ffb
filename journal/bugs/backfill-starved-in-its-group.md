# A backfill request waited for its group's whole backlog

**Found by** an independent model's check of progress.

**Symptom.** One `backfill` request was signed only after 8,600 normal requests of its group.

**Cause.** Its limit, a quarter of the group's share, was compared with the group's whole load. Small requests' bytes held back a large request in the same way.

**Fix.** Backfill keeps a sixteenth of the share whatever the others hold, and only large requests count against a group's bytes.

**Test.** `backfill_and_large_requests_do_not_wait_for_the_whole_backlog_of_their_group`.
