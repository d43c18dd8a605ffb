# Arithmetic for batches, and for processors without IFMA

## Problem

A signature must get 2.5 times cheaper in bulk and twice under Zipf traffic; without AVX-512 IFMA, 1.7 and 1.5 times. Cryptography was over half of a
signer's time. [arithmetic.md](arithmetic.md) had filled the lanes within one round, but a batch gained nothing, and other processors had only curve25519-dalek.

## Result

`cargo run --release -p frostproof-frost --example step_times`, in µs per round, on a Zen 5 that was shared with compilers. The new columns are shortest times,
and the old ones medians. The old column without IFMA and the last one ran beside a busy hardware thread, which costs up to 1.5 and 1.2 times.

| step | calls | IFMA: old | batch of 1 | 16 | 128 | no IFMA: old | AVX2: 1 | 16 | 128 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signer: a nonce | 10 | 24.9 | 11.6 | 11.5 | 11.9 | 35.8 | 11.6 | 11.8 | 11.8 |
| signer: verify two signatures | 10 | 13.3 | 9.8 | 4.4 | 3.0 | 68.1 | 25.6 | 13.5 | 10.2 |
| signer: build the round | 10 | 41.2 | 31.8 | 17.1 | 12.3 | 240.7 | 71.9 | 48.3 | 34.4 |
| signer: share and self-check | 10 | 12.8 | 11.4 | 5.4 | 4.7 | 60.6 | 22.4 | 10.9 | 9.1 |
| signer: sign the envelope | 10 | 6.9 | 6.5 | 6.4 | 6.5 | 9 | 6.5 | 6.8 | 6.7 |
| coordinator: build the round | 1 | 41.3 | 38.3 | 22.4 | 26.1 | 247.7 | 95.2 | 71.4 | 84.3 |
| coordinator: aggregate | 1 | 19.5 | 7.4 | 2.9 | 2.2 | 62.3 | 18.4 | 7.7 | 4.9 |
| gateway: verify | 1 | 7.0 | 7.1 | 2.3 | 1.6 | 34.6 | 18.0 | 6.9 | 4.2 |
| **per signature** | | **1,073** | **776** | **489** | **427** | **4,500** | **1,525** | **1,032** | **831** |

`frostproof-lab run bulk --signers 15 --groups 200 --duration-s 5` on 12 CPUs, in ms of CPU per signature. The new programs also have the batching of all
roles and the signer's audit archive. "No IFMA" disables ours and curve25519-dalek's on the same Zen 5; no Zen 3 was measured.

| | old | new | ratio |
| --- | --- | --- | --- |
| IFMA, two runs | 2.21, 2.42 | 1.51, 1.59 | 1.5 |
| no IFMA, one run | 6.43 | 1.88 | 3.4 |

**With IFMA the target is missed.** Of a signer's 115 µs per share, the three constant-time multiplications take 25%, the public arithmetic and hashes 32%, and the
audit log, the allocator and the state machine the rest. A ratio of 2.5 allows about 65 µs.

## Each change by itself

Per round and signer, unless noted.

| change | IFMA | AVX2 |
| --- | --- | --- |
| nonce commitments from s2n-bignum ([nonce-commitments.md](nonce-commitments.md)) | 25 to 12 µs | the same |
| AVX2 lanes in place of curve25519-dalek, a lone round without hints | | 241 to 139 µs, both beside a busy thread |
| AVX2 products in assembly, with operands by reference; per signature at 16 | | 1,308 to 1,041 µs |
| eight rounds share a doubling chain, an inversion and SHA-512 lanes | 37.5 to 21.8 µs | 93 to 69 µs |
| x hints ([hints.md](hints.md)) | 21.8 to 17.1 µs | 69 to 48 µs |
| claimed sums in one Pippenger multiplication, at 128 | 17.1 to 12.3 µs | 48 to 28 µs |
| of that, chunks of eight rounds and a fused mixed addition | 14.1 to 12.5 µs | 37 to 28 µs |
| one signature per lane, with one table per key and call | 9.8 to 4.4 µs | 25.6 to 13.5 µs |
| 8-bit digits for a key with 48 signatures | 4.3 to 3.0 µs | 12.9 to 10.2 µs |
| the self-check as one weighted sum ([self-check.md](self-check.md)) | 11.4 to 4.7 µs | 22.4 to 9.1 µs |
| a coordinator keeps each group's verifier; per signature | 19.5 to 7.4 µs | |

## Decisions

**One implementation for both instruction sets.** AVX2's integer multiplier needs ten limbs and 100 products. Two fused multiply-adds return both halves of a
product of 51-bit limbs, so the AVX2 backend shares the representation and every algorithm with IFMA, and differs in one file. A product of eight lanes has
490 instructions. The integer version was only counted, at about 30% more operations, and twice as many for each addition and table entry.

**Points are stored limb by limb,** so loading any eight of them is five 4 x 4 transposes per half, and a table look-up is an address. That lets lanes hold
digit positions, scalar words or whole signatures, whichever fills them.

**No table outlives its call.** A table of 8 KB per key would save a tenth of a lone verification, and take 800 MB for 100,000 groups.

**Signatures keep their strict verdicts.** A weighted sum of them is cofactored ([strict-signature-rule.md](strict-signature-rule.md)).

## Roofline

At 128 rounds a signer does about 100 vector additions or doublings per round, at 0.075 µs each with IFMA and 0.3 µs with AVX2, and hashes 35 blocks in lanes in
2 µs. That is 9.5 and 34 µs, against 20 and 54 µs measured; the rest is scalar arithmetic, transposes and copies. The secrets' 18 µs are at the library's floor. So perfect
public arithmetic would make the IFMA signer's cryptography another 1.4 times faster, and the whole signer 1.2 times.

## What failed

**A lone round with cold caches gains little with IFMA.** The table's first column is warm. In a test with 100 processes per version that sleep between rounds:

| µs | build | verify | share | envelope | nonce | total |
| --- | --- | --- | --- | --- | --- | --- |
| old | 89 | 21 | 19 | 11 | 43 | 183 |
| new | 104 | 22 | 25 | 12 | 20 | 183 |

The batch code has more allocations and more small functions, and each costs a miss. That was the wrong guess of this work: that fewer instructions would
suffice. Small clusters of single requests, run side by side, showed signers 5 to 19% cheaper with IFMA and 24% without, including the other roles' changes. Zipf
traffic gains more only where a signer gets several rounds per wake-up.

| attempt | effect on the cold round | verdict |
| --- | --- | --- |
| a thread keeps four tables; fewer large allocations | 4 µs | Kept. |
| reading the base point's table in order first | 3 µs | Kept. |
| per-thread free lists in front of glibc (`experiments/block-cache/`) | 16 µs, or 25 with small blocks; under 3% of a real signer | Rejected: an unsafe allocator for a gain within the noise. |
| one code generation unit | none | Rejected. |
| inline storage for the lists of one or two rounds | at most the 25 µs above | Not built; the next thing to try. |

**The portable backend's lone self-check** takes about 20 µs longer than before, of 300, since it decodes three points again. In a batch it is twice as fast.

**Empty assembly as an optimization barrier** did not stop LLVM from computing all 25 products first and spilling them. The instructions themselves had to be assembly.

**One signature for a batch** (`experiments/batched-signatures/`) was measured as an upper bound, without the cost of Merkle paths, in one run each:

| signed once per 32 | ms per signature |
| --- | --- |
| nothing | 1.51 |
| authorizations and headers | 1.35 |
| and envelopes | 1.29 |

The profile predicts less, 6% and 11%. Either way it does not reach the target, and headers and envelopes would need a second evidence format. Not built.

## Independent check

A model that did not write the code read the `frost` crate and its callers, and derived the limb bounds and the soundness of both weighted sums again. It found no wrong result.

| test | result |
| --- | --- |
| Batches of up to 260 rounds of 1 to 64 members, against `frost-ed25519`: small-order, mixed-order, repeated and non-canonical points; negated, unreduced and missing x hints; claimed sums with torsion or with errors that cancel; corrupt shares | No difference in about 40,000 rounds per backend. With all weights set to 1, the test fails. |
| Batched verdicts against `verify_strict`, with such keys and commitments | No difference in 150,000 or more signatures per backend. |
| A signer process and a scripted malicious coordinator, which also repeats nonces and authorizations | Of 1,292 rounds per backend, each share was valid, no nonce was used twice, and no well-formed round was declined. |
| A search of that process's memory for the 5,528 consumed nonce scalars of the three runs | One remained, in the heap. Its origin was not traced. Stack frames are not cleared, and the threat model excludes readers of memory. |
| `qemu-user` without AVX, AVX2, FMA, ADX, AES or BMI2, and on AArch64 | One crash, below. The others select a backend that works. |
| The client's verification in an unoptimized build | It needs between 512 KiB and 1 MiB of stack. A Rust thread has 2 MiB. |

Two defects were fixed. `graviola`'s feature test omits BMI2, so a signer died of SIGILL under `qemu-x86_64 -cpu max,-bmi2`, as that of 0.3.0 does.
And the AVX2 product declared `preserves_flags` although it sets the precision flag of MXCSR, which is undefined behavior; the machine code is the same without it.

Timing was not measured: that no secret reaches variable-time code rests on reading.
