# A sole voter fetched its learner's whole log at each start

**Found by** an independent model's check of the boot gate.

**Symptom.** With 80 MB of log and a learner 100 ms away, the only voter was down for 21 to 24 s.

**Cause.** The [check for a fork](fork-merged-into-its-cluster.md) fetched all common entries, 1 MiB per round trip.

**Fix.** Each side hashes those entries with SHA-256, and one request compares them. Comparing only the last term would miss a fork that has restarted as often as its cluster.

**Cost.** Both still read their retained log from their own disks. A learner of an earlier release computes no hash, so its entries are fetched as before.

**No response timeout.** The duration grows with the log, and a retry would start again at the same source. Each step of the hash reads at least one entry, an overloaded source rejects the request,
and a dead, paused or unreachable one ends the link within 3 s. By reading, only a source whose disk hangs prolongs the wait, until it recovers or is stopped; the gate needs that disk anyway.

**Tests.** `first_replica_restarts_without_fetching_the_log_of_its_learner`. `fork_whose_last_commands_equal_those_of_its_cluster_does_not_rejoin` shows that the hash tells two histories apart.
