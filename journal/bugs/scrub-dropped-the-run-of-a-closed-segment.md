# The scrub dropped the ids of closed segments

**Found by** an independent check.

**How it showed.** One bit flipped in the newest run of a running gateway. The scrub logged a rebuild. Two segments later, that gateway answered 404 for a
signed request, stored a second request under its key, and numbered all later requests differently from its peers, for good.

**Cause.** The scrub indexed again each segment of the run that had a record, and then removed the run. The two closed segments have a run and no record.
Their requests are found in memory until they are recorded, and nothing adds a run at that step. A look-up that meets the same damage stops the gateway;
the scrub was a second path without that rule.

**Fix.** `TermIndex::rebuild_run` is the only way to remove a damaged run from a running store. It takes the number of recorded segments, and treats a run
with a later segment as a look-up does: the gateway stops, and the next start builds the run again. A run that cannot be rebuilt, because both files of one of its
segments are lost, stays in use, and no longer ends the pass before the other runs.

**Not chosen.** Stopping for every damaged run is less code. But almost all bytes of the index are in old, large runs, and the gateway would be down while it reads
every index file. With a lost segment it would not come up again, although the run still answers for its intact pages.

**Other paths from damage to absence** were read and are sound: a damaged filter block excludes no id, a search verifies the two first entries that decide it, a
failed merge removes no run, the filter of the tree's ids excludes nothing after a failed scan, and each start and snapshot compares the runs with the records.

**Cost.** One restart for damage in the runs of the last two segments. A rebuild reads each index file twice.

**Tests.** `damaged_run_of_a_closed_segment_stops_the_store_and_loses_no_id` failed without the fix, with a second acceptance of a stored id.
`damaged_run_of_a_lost_segment_stays_until_that_is_repaired` covers the other branch.

**After an upgrade.** A start rebuilds a run that 0.4.0 has dropped. A gateway that had already stored an id twice [finds that by its peers](../decisions/commands-that-need-damaged-files.md#a-gateway-that-has-already-diverged), and exits:
`gateway_with_an_extra_request_exits_and_its_peers_go_on`.
