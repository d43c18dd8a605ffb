# A fork joined its cluster during the upgrade, and a detected one kept serving

**Found by** an independent check.

**Symptom.** A cluster of 0.3.0 had grown from one gateway to three. During the upgrade, the first gateway's machine went back to when it was the only one, served, and then got the latest manifest.

- With the higher term it led all three. The gateways then answered differently for good, and the cluster's signed requests got 404 at one of them.
- With the lower term, the two sides deposed each other's leader every second.
- Where the histories did conflict, the gateway logged that and stayed ready. It signed a second statement under a key of the cluster, and took the coordinator from it.

Release 0.3.0 stops such a gateway.

**Cause.** Release 0.4.0 deleted the comparison of memberships and the record of a fork, since term ids tell histories apart. A cluster has none before the raise. A leader added any connected peer, and a conflict only rejected that peer's calls, which a sole voter does not need.
The tests had been narrowed to match: all but two ran only with term ids, those two forced equal terms, and none expected the fork to stop.

**Fix.** `fork.rs` compares histories with each peer outside the membership, by the function that the boot gate uses. A leader adds a peer, and a replica follows one, only on that verdict. The side that went back records that and stops.
[The decision](../decisions/comparing-histories-without-term-ids.md) has the rules.

**Cost.** Two calls every 100 ms to each peer that is not a member, and before the raise three to each peer. One small file is synced for each membership before the first term id. An addition can start 100 ms later.
A removed gateway of 0.4.0 whose log has no term id needs an empty `data_dir` to return.

**Tests.** Each of the 15 fork tests in `tests/operations/forks.rs` runs with term ids, without, and with term ids only in the fork, and those of a sole voter with a lower and a higher term, and with an equal one if its peers are down. 19 of those 45 failed before the fix.
Three tests that differed only in term ids became `fork_that_receives_the_later_list_stops_and_is_not_copied` and `short_fork_does_not_rejoin`. `assert_histories_apart` now checks every command of the other side.
`member_that_has_term_ids_alone_cannot_append_without_a_comparison` covers a fork that runs 0.4.0, and `removed_voter_returns_with_its_disk_and_stops_nobody` the case that looks most like a fork.
`single_gateway_refuses_peers_that_a_rollback_would_remove` is back, on processes. Its guard had stayed, and the test fails without it.
