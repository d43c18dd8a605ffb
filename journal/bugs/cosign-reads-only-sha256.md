# cosign rejected an envelope with another digest than SHA-256

**Found by** an independent model's check of the clients.

**Symptom.** `sign --digest sha512:HEX` wrote an envelope for which cosign 3.0.4 found no matching subject, and the manual did not say so.

**Cause.** cosign reads only `sha256`. The envelope is valid in-toto, and `frostproof verify` accepts it.

**Fix.** The manual states the limit. The command cannot add a SHA-256 digest, since it does not have the file, and a rejection would break the documented use of other algorithms.

**Tests.** None, since the behaviour is unchanged.
