# An edition that was signed again reached only one gateway

**Found by** an independent model's check of upgrades.

**Symptom.** After the current edition was published under the registry's new key, `manifest enroll --online` failed through the other gateways.

**Cause.** A gateway ignored every offer of the serial that it had published.

**Fix.** It fetches such an offer if its key comes later in `registry.pub` than that of the stored signatures, or if that key is no longer
pinned. The order keeps a lagging gateway from restoring the old signatures. `manifest publish` waits until each connected gateway has
reported a reload; a first attempt without that wait returned before the transfers. No message changes.

At first it still succeeded at its deadline if no other gateway had taken the signatures. Now a gateway without such a report does not count toward the majority, and one
that already holds the offered signatures reports again.

**Cost.** One transfer for each gateway. Gateways of release 0.2.0 never store the new signatures, so a majority of them needs a higher serial.

**Tests.** `gateway_replaces_its_signatures_only_with_those_of_a_later_registry_key`, `edition_that_is_signed_again_needs_a_majority_that_pins_the_key`.
