# The TUF signer had the wrong group sign

**Found by** an independent check of the connectors.

**How it showed.** With the URIs of two roles swapped, `sign` raised an error, but the other group's valid signature of the metadata was stored.

**Cause.** It compared the keys only when it verified the result. The programs for git and rpm compare them first.

**Fix.** It fetches the group's key and compares it before it submits. That costs one call for each signature.

**Test.** `test_signer_returns_no_signature_under_another_key`.
