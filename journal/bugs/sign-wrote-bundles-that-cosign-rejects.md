# `sign` succeeded with a bundle that cosign rejects

**Found by** an independent check, in two ways.

**A predicate that is JSON, but no protobuf `Struct`.** With a repeated key, a lone surrogate or `1e999`, `sign` and `verify` succeeded, and cosign 3.0.4 failed for the bundle and for the plain envelope.
`Predicate::new` only skipped over the document. It now also decodes each key, string and number, before anything is submitted. The signed text is still the user's.

The cost is a second pass over the predicate, and the parser's limit of 127 levels. cosign read 4,900 levels, but lifting the limit needs a parser whose stack can grow, and we know of no such predicate.
`verify` and the API still accept such statements, since users have stored them. The fuzz target's seed had `1e999`, and now has `1e300`.

**A bundle that was saved again with a byte order mark.** A rerun reported `already_signed` and left it. It compared the repaired envelope with the envelope that it had extracted and encoded anew, and never with the file.
It now compares with the file's bytes, for every format. That also repairs an unknown field in the envelope, and verification material without a key.

Writing a new bundle in each such case would delete a timestamp or log entry that another tool has added, as the repair of a key id did before. So `repair_sigstore_bundle` keeps the verification material, and leaves an intact file untouched.
Damage inside that material is not detected.

**Tests.** `predicate_that_cosign_cannot_parse_is_not_submitted` and `rerun_repairs_a_sigstore_bundle_and_keeps_its_verification_material`.
