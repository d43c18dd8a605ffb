# Arithmetic of the signing path

[batch-arithmetic.md](batch-arithmetic.md) continues this entry with batches and AVX2.

## Problem

T4 allows a third of the CPU time of `frost-ed25519`, for all processes together. That library
takes 14.4 ms per 10-of-15 signature here and `crrl` takes 11.0 ms (`peer_times` example), so the
budget is 4.8 ms. Our first version, plain curve25519-dalek calls, spent 3.3 ms of it on
cryptography before any TLS, system call or disk write. Ten signers do nine tenths of that work.
Each is a mostly idle process with one round at a time, so there is no batch of rounds to spread
over vector lanes, and a private table is cold whenever it is needed.

## Result

`cargo run --release -p frostproof-frost --example step_times`, on one Zen 5 virtual CPU, with a
300-byte message and full-size identifiers. The three versions ran alternately, nine times each.
The machine was busy with compilers, so the steps show the best run's median, in µs.

| step | calls | first version | portable backend | IFMA backend |
| --- | --- | --- | --- | --- |
| sign authorization, header | 2 | 17.7 | 18.5 | 7.7 |
| coordinator: build round | 1 | 165.9 | 175.3 | 43.9 |
| signer: verify both signatures | 10 | 54.0 | 46.4 | 14.8 |
| signer: build round | 10 | 161.2 | 170.1 | 43.3 |
| signer: share and self-check | 10 | 45.1 | 30.2 | 11.2 |
| signer: sign envelope | 10 | 18.0 | 18.6 | 7.8 |
| signer: one nonce | 10 | 30.1 | 31.2 | 27.1 |
| coordinator: aggregate | 1 | 24.2 | 30.3 | 21.6 |
| gateway: verify | 1 | 27.3 | 23.4 | 7.6 |
| **total, best run** | | **3,338** | **3,231** | **1,135** |
| total, median run | | 4,538 | 3,977 | 1,420 |
| total, worst run | | 5,126 | 4,694 | 1,831 |

Differences under about 10% between columns are noise: the last two run the same nonce code. The
portable backend still had dalek's own IFMA multiplication here, so a processor without IFMA is
slower than its column. Evicting L1 and L2 before each party changes the best total by 1%. A
2,100-byte message adds 5 µs to building a round, all of it SHA-512.

## Each change by itself

| change | before | after | per signature |
| --- | --- | --- | --- |
| 8-lane decoding, encoding and multiscalar multiplication | 161 µs | 43 µs | -1,300 µs |
| comb for long-lived keys, two verifications | 46 µs | 15 µs | -330 µs |
| own binding term from the idle half of the doubling chain | 24.6 µs | 10.5 µs | -140 µs |
| `graviola` for Ed25519 signing | 18 µs | 7.8 µs | -120 µs |
| variable-time inversion for the Lagrange coefficient | 21 µs | 10 µs | -110 µs |
| no square root for R in a strict verification, two verifications | 54 µs | 46 µs | -80 µs |
| nonces in batches of 8, sharing one inversion | 31 µs | 28 µs | -30 µs |
| integer Lagrange products, if identifiers are small | 11.3 µs | 10.0 µs | -13 µs |
| aligned stack frames, one point addition | 297 cycles | 283 cycles | about -10 µs |
| one accumulator per product column, one point addition | 283 cycles | 269 cycles | about -10 µs |
| tables built in place, one table | 2,969 cycles | 2,637 cycles | about -5 µs |

## Decisions

**Filling the lanes within one round.** The group commitment has ten fresh points. With one point
per lane, all lanes run their own 252 doublings, and ten points occupy sixteen slots; counting
instructions gave 86,000 cycles, even with both signature checks in the spare lanes. So the lanes
hold digit positions instead. The eight multiples of a point fit one vector per limb, which makes
a table look-up one permutation, and any threshold fills the lanes. The 64 sums then pass through
one doubling chain with a coordinate in each lane. It measures 67,000 cycles. Radix 32 counted the
same as radix 16, and a non-adjacent form would need an addition at nearly every bit of the chain.

**The self-check.** The chain needs four lanes. The other four compute the signer's own binding
term separately, which is both a part of the group commitment and the only long multiplication of
the share equation. Computing the share early from the coordinator's claimed challenge, so that
the whole check could ride in that pass, was rejected: an unapproved share would reach
variable-time code. The Lagrange coefficient is checked with dalek's scalars alone, so the check
does not depend on our inversion.

**Signature checks.** The plan was to put them in spare lanes of the round. But coordinator,
requester and group keys and verifying shares are all reused. Storing 2^(32i) times the key in
lane i (1,280 bytes, built at first use) leaves 28 doublings, needs no combined call, and also
serves the gateway. Digits represent the scalar as an integer, so mixed-order keys get exactly the
verdict of `verify_strict`. A combined call could still save two inversions, under 3 µs per
signer; it was not built.

**Inversion.** A signer needs five. Library times at 3 GHz: dalek 4.8 µs for a field element and
15 µs for a scalar, `crrl` 2.6 µs, `crypto-bigint` 2.8 µs. Our variable-time division steps take
1.3 µs for either modulus. Checking without any inversion is not possible, since the share needs
the coefficient itself and hashes need encodings.

**Ed25519 signing.** At 3 GHz: `graviola` 10.2 µs, `aws-lc-rs` 11.0 µs, `crrl` 17.4 µs, dalek
23.6 µs, `ring` 30.2 µs. `graviola` needs no C build. It panics on old processors, so dalek remains.

**`FROSTPROOF_PORTABLE_ARITHMETIC=1`** turns off the IFMA backend and `graviola`, for operators who
accept only the dalek libraries. The tests use it to run both backends on one machine.

## Roofline

Zen 5 issues two 512-bit multiplications per cycle. A field product has 56 and a square 36, so
28 and 18 cycles for eight lanes. Cycles were calibrated against a chain of scalar multiplications.

| operation | multiplier-bound cycles | measured | what the rest is |
| --- | --- | --- | --- |
| 8-lane point addition | 224 | 270 | carries, register spills |
| 8-lane doubling | 156 | 217 | squares are bound by their additions |
| one doubling of the chain | 46 | 111 | latency |
| decode 20 points, clear cofactors | 17,000 | 25,600 | as for doubling |
| 10-point multiscalar multiplication | 33,500 | 66,900 | the chain is 37,000 |
| one comb multiplication (3 per signer) | 10,400 | 15,700 | table look-ups |
| all vector work of a signer | 82,000 | 140,000 | |

Perfect scheduling would save about 0.2 ms of the 1.14 ms. A third of a signer's time is now the
constant-time library code for the nonce and the envelope.

## What failed, and what is left

- **Squaring with one accumulator per column** (`experiments/chained-square/`) has fewer
  instructions but more latency: decoding gained 1,300 cycles and the chain lost 2,200.
- **`-C target-cpu=x86-64-v3`** was expected to speed up dalek's fixed-base multiplication. It made
  no measurable difference.
- **Cold caches** were expected to dominate. With 10 KiB of private tables they hardly show, though
  the benchmark evicts neither L3 nor the branch predictor.
- **Nonce commitments** are the largest gap: two fixed-base multiplications, 27 µs. Our comb would
  need about a third of that, but secret scalars stay in constant-time library code. `crrl` takes
  13.2 µs per multiplication against dalek's 17.1 at 3 GHz; 8 µs per signer does not justify giving
  nonces to a research library that does not zeroize. `graviola` has no public call for it. Using
  the R of one of its signatures as a commitment would work, but is not `nonce_generate` (N1).
- **Not built, as each changes the wire format:** uncompressed commitments would remove about 6 µs
  of square roots per signer, and intermediate states of the chain, supplied by the coordinator and
  checked in eight lanes, about 9 µs. Both figures are estimates.

## Why we trust it

Unit builds track a worst-case bound on every limb, independent of the data, and assert it. Field
operations are compared with big integers at extreme limbs. The backends are compared on
non-canonical encodings, points of every order and extreme digits; one run with 40 times the usual
count, 1.1 million cases, also agreed. Whole rounds are compared with `frost-ed25519` for every
list length, and signature verdicts with `verify_strict` for all pairs of torsion components. The
B1 judge uses none of this code. None of it has had an outside audit.
