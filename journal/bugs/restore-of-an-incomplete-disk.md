# `restore` accepted a disk that had lost its log

**Found by** an independent model's check of the operator's tools.

**How it showed.** A gateway with a damaged log started once, and moved the log aside. A restore from its directory then succeeded with 0 to 6 of 30 requests.

**Cause.** The restore reset the boot gate's record without reading its mark of an incomplete log, and accepted a missing log.

**Fix.** It refuses both. Such a disk may be the last one, so `--accept-data-loss` overrides that, as it does for `declare-lost`.

**A regression.** A second model's check found that a restored gateway has its new incarnation only in the index's journal. Once a damaged journal was
cut instead of refused, such a directory opened with the backup's state, and a restore from it skipped the intact log and lost 200 of 200 later
requests. A log of another incarnation is now an error. The option also works without any `log/` now, and with a damaged log, which it used to refuse: the restore then takes only the state.

**Release 0.1.0** writes no such mark. A third check restored from a gateway of 0.1.0 that had discarded its log, and lost 15 to 17 of 30 requests.
A directory without `log/gate` and `log/key` now needs a committed vote in its log. Only Raft writes one, after the boot gate. Neither `log.damaged`, which stays
after a recovery and is absent on a replaced disk, nor just any vote, which the gate stores before it copies, tells the cases apart. Cost: the directory of an
earlier release that has seen no leader since its recovery or restore needs the option, although it is complete.

**Three gaps** remained, which a check of disk faults found. `declare-lost` did not use the rule. A `log/key` from before a return to 0.1.0 vouched for a later log.
And 0.1.0 also discards a log in place, if the state is behind it, which keeps the committed vote. Now `LogIndex::is_complete` alone decides, from the log's records,
for the restore and for the mark that each start sets. After a backward reset, the log must reach its former last entry again. A gateway that passes the boot gate with a log that does not
count as complete repeats the identity record: only then, and at an initialization or a restore, does that record follow a vote. Every release can replay it.

**Tests.** `discarded_log_without_a_gate_record_blocks_restore_and_declaration`, `backward_reset_makes_the_log_incomplete_until_it_is_recovered`,
`restore_refuses_a_directory_that_has_lost_its_log` and `log_without_gate_records_is_complete_only_after_its_recovery`.

**Open cost.** A snapshot that the boot gate installs after a partial copy deletes the segments with the last committed vote. Until that gateway has seen a leader, both commands ask for the option, although its disk is intact.
An independent model's check of this rule found that. Repeating the identity record with the snapshot's reset is untried (`known_issue_snapshot_after_an_uncommitted_vote_makes_an_intact_log_incomplete`).
