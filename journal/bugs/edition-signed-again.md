# An edition that was signed again reached only one gateway

**Found by** an independent model's check of upgrades.

**Symptom.** After the current edition was published under the registry's new key, `manifest enroll --online` failed through the other gateways.

**Cause.** A gateway ignored every offer of the serial that it had published.

**Fix.** It fetches such an offer if its key comes later in `registry.pub` than that of the stored signatures, or if that key is no longer
pinned. The order keeps a lagging gateway from restoring the old signatures. `manifest publish` waits until each connected gateway has
reported a reload; a first attempt without that wait returned before the transfers.

At first it still succeeded at its deadline if no other gateway had taken the signatures. Counting only gateways that had reported a reload since was not enough, as an independent
model's check of replication found: a restarted gateway reports its serial too. Now a gateway answers each offer whose signatures it holds with `Stored`, and only those answers count.
The error also names the other cause of a failure: the gateways keep signatures of a later pinned key.

**Cost.** One transfer for each gateway. Gateways of release 0.2.0 never store the new signatures, so a majority of them needs a higher serial.
They send no `Stored`. Counting them by their serial, unless the publishing gateway had replaced that serial's signatures since its start, reported a false success after its restart.
Each gateway offers its stored signatures to the others, so such a gateway now counts only while its last offer has the published ones. That needed the links in both directions:
an independent model's check of the fix saw `manifest publish` fail beside two such gateways with a mistaken `address`. Without a link for its offers, one now counts if it has fetched the published signatures on its current link.
If it took them elsewhere or before that link, nothing shows which it holds, so it does not count and the error names its `address`.
A later such check saw a fetch count although the gateway then failed to store the signatures: it had the edition as a file, and a link but nothing to offer. A fetch now counts only without that link,
and only if it raises the gateway's serial, which shows that the edition is stored. `known_issue_publication_misses_a_gateway_of_release_0_2_that_got_the_edition_elsewhere` shows the false failure that remains.

**Tests.** `gateway_replaces_its_signatures_only_with_those_of_a_later_registry_key`, `edition_that_is_signed_again_needs_a_majority_that_pins_the_key`,
`gateway_that_confirms_nothing_counts_only_if_it_offers_or_has_fetched_the_published_signatures`. Beside two processes of 0.2.0, `manifest publish` exited 0 after the restart before the last fix, and exits 1 with it.
