# An upgraded node did not start on a full disk

**Found by** an independent model's check of the signer's fixes, before their release.

**Symptom.** A coordinator or signer that 0.2.0 could restart on a full disk exited at its first start after the upgrade.

**Cause.** That start adds `loaded-edition-details.json`, and a failed write was fatal.

**Fix.** If the edition is already recorded, the write may fail. Each later load repeats it.

**Cost.** Until it succeeds, a start checks a new edition as 0.2.0 did, without the requesters' keys.

**Test.** `start_with_the_recorded_edition_needs_no_write`.
