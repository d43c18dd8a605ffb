# An edition that was signed again reached only one gateway

**Found by** an independent model's check of upgrades.

**Symptom.** After the current edition was published under the registry's new key, `manifest enroll --online` failed through the other gateways.

**Cause.** A gateway ignored every offer of the serial that it had published.

**Fix.** It fetches such an offer if its key comes later in `registry.pub` than that of the stored signatures, or if that key is no longer
pinned. The order keeps a lagging gateway from restoring the old signatures. `manifest publish` waits until each connected gateway has
reported a reload; a first attempt without that wait returned before the transfers. No message changes.

**Cost.** One transfer for each gateway. Repeating the publication through another gateway can wait until its deadline.

**Open.** Gateways report only serials, so at its deadline `manifest publish` succeeds even if the others have not stored the new signatures
of a loaded serial. Gateways of release 0.2.0 never store them.

**Test.** `gateway_replaces_its_signatures_only_with_those_of_a_later_registry_key`.
