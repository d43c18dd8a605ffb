# `envelope=false` dropped the documented digest fields

**Found by** an independent model's check of the known issues.

**How it showed.** `namespace`, `hash_algorithm` and `digest_hex` were missing.

**Cause.** The option withheld the whole statement from the response's builder.

**Fix.** It now omits only `envelope` and `signature_file`.

**Cost.** A `GET` of a finished request reads its statement even with `envelope=false`, because the header does not name the format.

**Test.** `envelope_false_keeps_the_fields_of_a_digest`.
