# One wrong clock deleted finished requests on all gateways

**Found by** two independent models' checks, of the API and of progress.

**How it showed.** With `retention_days = 30`, the leader's clock was a year ahead for 3 s. Requests that were signed seconds earlier got 404, and
their idempotency keys then signed other content. A clock that was behind while a request finished did the same later. A finish time in the future
stopped all further deletion.

**Cause.** An irreversible command compared two raw readings: the leader's cutoff, and the finish time from the leader or the cancelling gateway.

**Fix.** Each gateway queries the others' wall times every second on the links that carry editions between gateways. The
cutoff is a time that a majority of recent readings has passed. A stored time is the own clock's unless the majority differs by a minute; without a majority
a finish time is the latest known. At first acceptance times were too; a second model's check showed that this postponed deadlines after a clock's correction.

A single gateway first compared its clock with its monotonic one. It still believed a clock that was ahead from its start, and a restart made it forget a step.
Now each gateway sums its running time in a file, with marks of the first pending sequence. The leader proposes `PruneBySequence`, of command version 3, for
the newest mark that is a retention period old. A single gateway deletes in no other way, and in a cluster this passes a finish time in the future.

Another model's check found that a second gateway, as for a re-key, made the cluster trust the single one's finish times. A single gateway now commits
`SetClockConfirmation`, and the requests of that time expire only by running time (`finish_time_from_a_single_clock_expires_no_request`).

A cluster still trusted the finish times that 0.2.0 had stored from one clock. No stored value shows whether that clock was behind, so the raise to command version 3 now puts all earlier requests
under the running time too, as does the restore of an earlier release's backup. Below version 3 the leader proposes no `Prune`, which would trust them (`finish_time_from_before_the_upgrade_expires_no_request`).

A gateway that reached no peer's `listen` address still dated outcomes by its own clock. On processes, one that was 40 days behind cancelled a request, which was deleted at once, and its key accepted other content.
Unless two clocks with readings of the last 5 s support the time, a gateway now proposes `FinishWithUnconfirmedTime`. The store marks that request, and only the running time expires it.

**Not chosen.** Distrusting a finish time that precedes a confirmed time in the log: a machine that boots with the time of its shutdown passes that check after an outage.
`SetClockConfirmation` with each such outcome: it would put all stored requests under the running time.
The running time alone, in every cluster: each restore and replaced disk would double the stored requests for a while.
The running time in the replicated state: an idle cluster would write to its log forever. Coordinators as further clocks: they may be malicious, and often share the machine.
Skipping a stored finish time that is in the future: the cutoff would also delete up to 999 later requests of any age.

**Cost.** Deletion comes a minute later, and pauses until all gateways are upgraded and a majority reaches each other's `listen` address. A cluster deletes nothing for one retention period after the upgrade,
which doubles its stored requests once. A single gateway also deletes nothing for that period after a restore, counts no downtime, and loses up to a minute at each stop. Each gateway writes up to 32 kB a minute.
Later requests wait behind a marked one, after a restore for up to one retention period.

**What remains.** A leader of an earlier release behaves as before. Two later finds have their own entries: [a resumed gateway](resumed-gateway-trusts-old-readings.md) and [a leader with a new disk](new-leader-delays-retention.md).

**Tests.** `retention_follows_the_clocks_of_a_majority`, `single_gateway_deletes_by_its_running_time`, `single_gateway_whose_clock_is_ahead_deletes_nothing_early`,
`signature_that_one_clock_dated_is_not_deleted_early`, `cancellation_that_one_clock_dated_is_not_deleted_early`,
`finish_times_are_unconfirmed_until_a_single_gateway_has_a_peer` and `finish_time_in_the_future_stalls_no_retention` on processes, and those in
`crates/node/src/cluster_clock.rs` and `crates/gateway/src/driver/running_time.rs`.
