# `sign` kept signature files that stock verifiers reject

**Found by** an independent model's check of the clients.

**Symptom.** `sign` said "already signed" for an SSH signature with CRLF line ends, an OpenPGP signature with a wrong checksum, and an
attestation of a failed test.

**Cause.** It applied the rule of `verify`, which tolerates changes of encoding and accepts any attestation of the file.

**Fix.** `ExistingSignature::encode_verified` requires a signature of the statement that `sign` would submit, and encodes it anew. `sign` writes the
result if it differs. A DSSE envelope keeps other parties' signatures, which a plain re-encoding would have deleted.
`verify` stays tolerant, since the signature in such a file is valid.

**Cost.** Another attestation in `FILE.dsse.json` is replaced.

**Tests.** `changed_encoding_is_restored_without_a_request` and
`other_attestation_is_replaced_and_other_signatures_of_the_release_are_kept` failed before the fix.
