# A stale gateway served a wrong key, or denied a group that had signed

**Found by** independent models' checks of the API, the clients, recovery and upgrades.

**How it showed.** A partitioned gateway, or one at its boot gate, answered the public-key call from its own manifest: with a final 404, which made
`sign` and `verify` fail, or with another key. `GET /v1/groups` listed a redefined key and omitted a missing group, even on a gateway that had caught up.

**Cause.** The absence of a binding in the local store counted as proof that the cluster had none. The list never read the bindings.

**Fix.** A binding is immutable, so a stored one needs no leader. Its absence counts only after a read barrier. The group calls, token scopes and
submissions follow that rule, and the list and the evidence extract compare the manifest with the bindings. A barrier's error names what the boot gate waits for.
An edition can also add an unused group, a format or a requester, so a gateway that knows of a peer's later edition gives no final rejection from its own.

**Cost.** The key of a group that has never had a request needs a leader.

**Tests.** `lagging_gateway_with_another_manifest_neither_denies_nor_misreports_a_used_group`, `gateway_without_a_leader_serves_only_keys_that_its_store_has_bound`,
`gateway_with_an_older_edition_gives_no_final_rejection`.
