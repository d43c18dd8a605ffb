# A timeout hid an untrusted certificate

**Found by** an independent model's reading of the Rust client, and then reproduced with both clients.

**Symptom.** One gateway had an untrusted certificate and the others were down. The error said only "timed out" and "Connection refused".

**Cause.** The certificate error is final only once every gateway has given it, and until then each later failure overwrote it.

**Fix.** The timeout names each gateway whose certificate was untrusted. It stays a timeout, because a gateway that is down may return with a
trusted one. It costs nothing.

**Test.** The end of `test_https_needs_the_ca_file` failed before the fix, for the command line and the Python client.
