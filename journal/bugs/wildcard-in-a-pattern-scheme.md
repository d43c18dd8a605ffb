# A wildcard in the scheme made a URI pattern match no URI

**Found by** an independent model's reading of the signer's fixes, before their release.

**Symptom.** `name_patterns = ["http*://host/*.tgz"]` declined `https://host/a.tgz`, which 0.2.0 signed.

**Cause.** A URI matches only a pattern that is a URI too, and `*` is no character of a scheme.

**Fix.** A pattern that contains `://` counts as a URI.

**Rejected.** Counting every pattern with a colon: `left-pad-*:*.deb` names files, and would let a URI pass again.

**Cost.** None.

**Test.** `requires_every_name_to_match_and_at_least_one_name`.
