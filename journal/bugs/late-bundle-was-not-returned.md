# A bundle that arrived after a restored leader's listing was not returned

**Found by** an independent model's check of the operator's tools.

**Symptom.** An exclusion committed while the gateways were cut off from the signers, and the cluster was then restored from an earlier backup. The old leader's machine later delivered the queued bundle.
The members enforced the exclusion, but the restored registry lacked it and showed the cheater as active, until a holder restarted.

**Cause.** A signer chose the bundles to return only when a listing arrived. It took each later bundle as the present leader's announcement, whichever gateway had sent it and however long it had waited for its check.

**Fix.** A bundle counts as listed only if the listing contains it, or if the leader sent it after that listing. Any other exclusion or ban is stored and queued for return, and acknowledges nothing.
It does not replace a stored bundle for the same member or coordinator.

**Cost.** The signer keeps the listing, 32 bytes for each id. In an ordinary leader change it may return a bundle that the new leader is about to announce.

**What remains.** A signer does not record the announcements of a restored leader whose term a silent earlier leader still outranks. When that link times out, it applies the outdated listing
and returns such a bundle every 60 s until the next listing, since the leader does not answer a bundle that it has. This only wastes transfers.
It ended once each restore took a term above all that the witnesses report ([witnesses](../decisions/witnesses.md)).

**Tests.** `returns_a_bundle_of_an_earlier_leader_that_is_applied_after_the_listing` and `bundle_of_an_earlier_leader_replaces_none_of_the_present_one`.
