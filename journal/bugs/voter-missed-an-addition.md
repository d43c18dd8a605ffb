# A voter that missed an addition refused the added gateways

**Found by** an independent model's check of replication.

**Symptom.** One of three gateways was paused while two were added. When the other two old ones died, the three that ran elected nobody.

**Cause.** It accepted only the keys of its log and its manifest, and fetched editions only from those gateways.

**Fix.** The added gateways send it a notice with their addresses. It subscribes to them, and accepts their keys once it has loaded an edition that the registry has signed.

**Rejected.** Trusting the members in a notice: a stolen gateway knows the key of notices, and could name itself.

**Limit.** An edition that was installed by hand and never published has no signature, and must be installed on that gateway too. The cost is that of [the notices](editions-rolled-back-with-the-disk.md).

**Tests.** `voter_that_missed_an_addition_is_told_of_it_and_elects_an_added_voter` in `crates/replication/tests/operations/membership.rs`, and
`gateway_that_missed_an_addition_fetches_the_edition_from_an_added_one` in the lab's `end_to_end` tests.
