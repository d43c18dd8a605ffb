# The TUF signer had the wrong group sign

**Found by** an independent check of the connectors.

**How it showed.** With the URIs of two roles swapped, `sign` raised an error, but the other group's valid signature of the metadata was stored.

**Cause.** It compared the keys only when it verified the result. The programs for git and rpm compare them first.

**Fix.** It compares the group's key before it submits. The first version fetched that key with the timeout of a look-up, so an outage of 15 s failed it, which an independent check found. It now takes the key that the signing call would use, with that call's timeout.

**Tests.** `test_signer_waits_for_the_key_as_long_as_for_the_signature`, `test_signer_returns_no_signature_under_another_key`.
