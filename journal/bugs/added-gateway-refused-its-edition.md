# A gateway that was added to a single one refused the edition that listed it

**Found by** an independent model's check of [an earlier fix](editions-rolled-back-with-the-disk.md), which caused it.

**Symptom.** With the earlier manifest in a read-only directory, the added gateway exited after 30 s.

**Cause.** The rule that a single gateway must store its peers outside `data_dir` counted the gateways of the old list, and did not check
whether that one gateway was the node itself. A node that the old list omits cannot lead alone with it.

**Fix.** The rule applies only to the listed gateway. It costs nothing.

**Test.** `added_gateway_accepts_an_edition_that_it_cannot_install` in `crates/gateway/src/driver/editions.rs`.
