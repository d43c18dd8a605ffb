# `verify` skipped an altered cleartext signature

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** `verify *` exited with 0 for a changed text in `FILE.asc` beside a valid `FILE.dsse.json`.

**Cause.** Only the first signature file is read, but a cleartext signature also carries the text that consumers use.

**Fix.** A skipped cleartext signature must hold the file's text and nothing else. Its signature is not checked, since it may be another signer's.

A later check found unsigned text in the `Hash:` and armor headers. A `Hash:` header must now list only algorithms, and the signature's armor has no other lines than its data and checksum, whether the file is skipped or verified.

That change trimmed all Unicode white space from the signature's lines, but only space, tab and CR from the file's. An independent model's check found that an unaltered text then failed
if a line ended with a form feed, U+00A0 or U+3000. Both sides now use `trim_line`, and the test's text has such lines.

**Cost.** A cleartext signature with a `Version:` or `Comment:` header fails `verify`. An outdated cleartext signature among the arguments fails `verify`. The text is not compared with a pipe.

**Tests.** `altered_cleartext_signature_fails_beside_a_valid_envelope`.
