# An edition with mistaken addresses stopped the cluster

**Found by** independent models' checks of recovery and of upgrades.

**Symptom.** With a wrong `replication_address` for two of three gateways, the cluster lost its leader at once, and no correction could be published.

**Cause.** Every dialer dropped a working link as soon as the listed address changed, and the leader wrote the untested address to the log.

**Fix.** A dialer leaves an address only once another has completed a handshake, and then at once, since a replaced machine may still run. That holds for
all roles. The leader records an address only after it has answered, and a restarted replica falls back to the recorded one.

An edition that swapped `address` and `replication_address` still stopped the cluster, since both listeners have one key and so completed that handshake.
The replication listener now selects its own ALPN protocol, and a dialer refuses the wrong listener. One of 0.2.0 cannot be told apart.

An independent model's check of the operator's procedures found a remainder. A gateway that restarted under mistaken `address` values stayed ready, but received no later edition:
only its replica had a fallback, and peers send no notice beside a working link. A replica whose log has a later serial than its list now asks the leader for the notice,
and the subscription falls back to the addresses in it. A leader of 0.2.0 has no notice.

**Rejected.** Publishing without a leader: a gateway that is cut off cannot tell whether the token is revoked. The registry's signature does not replace that check,
since an edition can be signed and then withheld, and permitting only address changes would still let a revoked token take effect. Asking a majority for
their tokens fails on disks that have not passed the boot gate. So in that outage the edition is installed by hand, which the operator's access to the gateways
authorizes. The checks' two scripts that publish then still fail, as does `known_issue_publication_needs_a_leader`.

**Cost.** A change of address takes one more handshake. A signer or coordinator that restarts while all listed addresses are wrong needs the correction by hand.

**Tests.** `mistaken_addresses_stop_neither_running_nor_restarted_replicas` in `crates/replication/tests/operations/membership.rs`, `crates/node/tests/dialers.rs`,
`gateway_that_restarts_under_mistaken_addresses_receives_the_correction` in the lab's `end_to_end` tests, and `edition_that_swaps_the_addresses_*` in `crates/cli/tests/members.rs`.
