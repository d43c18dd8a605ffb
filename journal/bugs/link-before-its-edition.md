# A coordinator ignored a signer that connected during a reload

**Found by** an independent model's check of progress.

**Symptom.** After an edition added signers, a few stayed offline at one coordinator, with established links.

**Cause.** The listener had the new edition before the state machine, which dropped the unknown peer and left its link open.

**Fix.** The coordinator closes such a link, so the signer dials again. The gateway, which had a smaller window, applies a new edition before it handles a connection.

**Test.** `link_that_precedes_its_edition_is_closed_so_that_its_peer_dials_again`.
