# `sign --signature` replaced key files

**Found by** an independent check of the command line.

**How it showed.** With a key's path passed by mistake, the command replaced a minisign key, or a secret of 64 hex digits, and exited with 0.

**Cause.** The guard used the lenient test that decides whether an argument is another argument's signature. That accepts minisign's first line, which its keys have too, and any 64 bytes.

**Fix.** The guard also refuses what could be a key: a minisign line with a key's length, and bytes without structure, plain or in base64. So it no longer replaces an RSA signature, which nothing distinguishes from a secret.

**Left.** A raw signature must stay replaceable, and about one in 32 random secrets of 64 bytes has its form. An Ed25519 key pair is always recognized.

**Test.** `signature_option_replaces_a_signature_and_no_key`.
