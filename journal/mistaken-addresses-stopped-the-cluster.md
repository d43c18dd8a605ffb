# An edition with mistaken addresses stopped the cluster

**Found by** independent models' checks of recovery and of upgrades.

**Symptom.** With a wrong `replication_address` for two of three gateways, the cluster lost its leader at once, and no correction could be published.

**Cause.** Every dialer dropped a working link as soon as the listed address changed, and the leader wrote the untested address to the log.

**Fix.** A dialer leaves an address only once another has completed a handshake, and then at once, since a replaced machine may still run. That holds for
all roles. The leader records an address only after it has answered, and a restarted replica falls back to the recorded one.

**Rejected.** Publishing without a leader: a revoked token could then publish. So a dead gateway's new address still needs a running cluster, and the
procedure now says to declare that gateway lost first. The checks' two scripts that publish during that outage still fail.

**Cost.** A change of address takes one more handshake. A signer or coordinator that restarts while all listed addresses are wrong needs the correction by hand.

**Tests.** `mistaken_addresses_stop_neither_running_nor_restarted_replicas` in `crates/replication/tests/operations/membership.rs`, and `crates/node/tests/dialers.rs`.
