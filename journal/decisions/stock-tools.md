# How git, rpm, cosign and python-tuf call frostproof

Each of these tools could verify a group's signatures, but signing needed an adapter: a hand-built tag object, a script in place of gpg, a temporary file for TUF.

## Two more programs

git and rpm each take the path of one program and no arguments for it, and `cargo install` makes no symbolic links.

| option | size of each, unoptimized build | result |
| --- | --- | --- |
| A program that links the command's library | up to the 105 MB of `frostproof` (not built) | Two more full links in every build. |
| A launcher that runs `frostproof` under its own name | 0.5 MB | Chosen. It must be in the directory of `frostproof`. |

git sends verification to the signing program too. The launcher's target passes it to OpenSSH, since a second parser of allowed signers, validity times and revocation lists could only disagree with the first.

`frostproof sign` derives idempotency keys, so that a rerun reattaches. The signing programs use random ones: with derived keys, one refusal of an RPM's header would be final, and rpm has no place for `--retry-refused`.

rpm 4.18 and 4.20 do not search `PATH` for `%__gpg`, so the bare name fails with "Could not exec". They have only the header signed, so a 9 MB package passes the 8 MiB limit.

## Sigstore bundles

A bundle is a container for the `dsse` envelope and no new statement, so members and gateways do not change. `sigstore-types` writes it.
The first version read bundles with that library too. Its tests found that the library rejects `"keyid": null`, and the mutation test that it accepts a bundle which we did not recognize as one.
`verify` detects the format from the content, so a file with a valid `dsseEnvelope` and an unsigned top-level `payload` must not pass. Bundles are now read with the library's media type, our envelope, and no unknown fields.

cosign 3.0.4 verifies the bundles without a network when it gets an empty `--trusted-root`. The reverse does not hold: what cosign signs with an Ed25519 key is no plain Ed25519 signature.

## A retired group's OpenPGP key

The key needs a self-certification, and a retired group signs nothing.

| option | result |
| --- | --- |
| Export the key without a certification | gpgv 2.2.40 says "Bad public key", and so does gpg after `--allow-non-selfsigned-uid`. |
| Let a retired group sign that one statement | Its members may have deleted their shares. |
| Certify with each `sign --format openpgp` | Covers a group that later loses its threshold, but adds a request that the caller did not ask for, and misses HTTP callers. Not built. |
| A known idempotency key, and an export in `manifest publish` | Chosen. It misses a group that was never exported and cannot sign for the admin token when it is retired. |

## Published evidence

One merged manifest for all bundles would let the checker run once. But a signer's entry holds one enrollment, different bundles can need different ones, and the result would not be the edition that the registry signed.
So each bundle keeps its extract, and the command checks the extract against the unchanged manifest.

## Independent check

git tags and RPMs were signed from the docs alone, with a CI job's identity in both modes. `evidence publish` read its manifest twice, so it published an empty file for a pipe. It now publishes the bytes that it has checked.
