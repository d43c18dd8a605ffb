# Another tool's `.sig` failed `verify`

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** `verify dist/*` failed for a release of 0.2.0 that includes a GnuPG signature.

**Cause.** Arguments are skipped by their content, and only SSH armor or 64 bytes counted as a `.sig`.

**Fix.** OpenPGP, signify, ECDSA and RSA signatures count too, also in base64.

**Cost.** A file of any other content that 0.2.0 skipped by its name was never signed, and fails until it is.

**Tests.** `signature_of_another_tool_is_skipped`.
