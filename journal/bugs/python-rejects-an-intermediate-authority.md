# Python's `ca_file` trusted only self-signed certificates

**Found by** an independent model's check of the clients.

**Symptom.** With the issuing authority's certificate, or the gateway's own, each call raised `CertificateError`. The command line accepted both.

**Cause.** By default, OpenSSL ends a chain only at a self-signed certificate.

**Fix.** The context for `ca_file` sets `VERIFY_X509_PARTIAL_CHAIN`.

**Test.** `test_https_needs_the_ca_file` now uses an intermediate authority, and trusts it, its root and the gateway's certificate in turn.
