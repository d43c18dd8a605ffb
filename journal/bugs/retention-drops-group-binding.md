# Retention deleted the binding of a group that only 0.1.0 had used

**Found by** an independent model's search for lost data.

**How it showed.** After retention had deleted such a group's last request, a gateway with a wrong manifest served another key for it and bound the group to
that key. The correct gateways then answered 503 for good.

**Cause.** A request of command version 1 names no descriptor, so the binding was derived from the stored request at each start, and had no record of its own.

**Fix.** `PruneAndKeepBindings`, of command version 3, stores the authorization of each such request that it deletes, one for each group. So does `PruneBySequence`. Below version 3 the leader
deletes nothing. The leader now raises the version to the highest that all gateways know, so a mix with 0.2.0 still reaches 2.

**Rejected.** Changing `Prune` would make replicas of two releases diverge. A command that binds the descriptor in the leader's manifest would stop
retention for as long as that manifest is wrong.

**Cost.** Once all gateways are upgraded, 0.2.0 refuses their data. A binding that 0.2.0 has already deleted returns with the group's next request.

**Tests.** `retention_keeps_the_binding_of_a_request_of_command_version_1` and `retention_by_finish_time_keeps_the_binding_of_a_request_without_origin` delete with one command each, reopen the store and compare the binding.
The first case aged its request by moving the clocks, which no longer deletes it: requests from before an upgrade [expire by running time](retention-and-wrong-clocks.md). With the request aged in `log/running-time`
instead, the gateway with the wrong manifest answers 503, and the others keep signing.
