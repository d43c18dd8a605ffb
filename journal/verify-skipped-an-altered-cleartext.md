# `verify` skipped an altered cleartext signature

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** `verify *` exited with 0 for a changed text in `FILE.asc` beside a valid `FILE.dsse.json`.

**Cause.** Only the first signature file is read, but a cleartext signature also carries the text that consumers use.

**Fix.** A skipped cleartext signature must hold the file's text and nothing else. Its signature is not checked, since it may be another signer's.

**Cost.** An outdated cleartext signature among the arguments fails `verify`. The text is not compared with a pipe.

**Tests.** `altered_cleartext_signature_fails_beside_a_valid_envelope`.
