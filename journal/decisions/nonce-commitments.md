# The library for nonce commitments

## Problem

A nonce needs two multiplications of the base point by a secret. They took 30 µs, a quarter of a signer's cryptography, and no batching
helps them, because secrets stay in constant-time library code.

## Options

Times are per multiplication, on a Zen 5 that was shared with compilers.

| option | µs | verdict |
| --- | --- | --- |
| curve25519-dalek, encoded in batches of 16 | 15 | The old code. It stays for other processors and for `FROSTPROOF_PORTABLE_ARITHMETIC=1`. |
| **s2n-bignum's `edwards25519_scalarmulbase`, linked from `aws-lc-sys`** | 7.3 | Chosen. It has a machine-checked proof, and returns an affine point, so a lone nonce costs no more than one of a batch. |
| its variant without BMI2 and ADX | 7.5 to 9.4 | Not used: processors that lack them are over ten years old. |
| the `R` of a `graviola` signature over random bytes | 9 | The same assembly through a public call, but the nonce would not come from `nonce_generate`. |
| a `graviola` public key from a random seed | not timed | Clamping leaves half of the scalars out, and a biased nonce leaks the key. |
| our own vector lanes | 2.5, in a prototype | Unaudited code would handle secrets. Not built. |

In the `step_times` example, three alternating runs: 8 nonces took 262, 279 and 229 µs before, and 146, 145 and 119 µs after.

## Safety

The nonce is derived as before, and only the multiplication moved. The function reads the scalar from a copy that is zeroized. Like
curve25519-dalek, it does not clear its own stack frame. The RFC's vectors and a comparison with curve25519-dalek cover it. A wrong commitment, from
a bug or a fault, cannot convict its signer: the self-check verifies the share against the commitment that was published.

## The price

No crate exports this function, so we declare the symbol, whose name has the version of `aws-lc-sys`. The version is therefore exact, and a mismatch fails
at link time. The C library is compiled, although the linker takes one object of it: 200 CPU-seconds, or 50 without optimization, which
`.cargo/config.toml` selects.
