# The share judge

## Problem

An exclusion is final and public, so one wrong conviction costs more than any number of missed ones. The signing path
uses our own tuned arithmetic. If the judge shared that code, a bug in it would be reproduced by every observer, and
six honest accusations would confirm it.

## Options

| option | cost of one proof | why not |
| --- | --- | --- |
| The tuned code | about 60 µs for the round and one share, estimated from `arithmetic.md` | Observers would not be independent of the code whose output they judge. |
| `frost_core::verify_signature_share`, the public call | not measured; it repeats the round's computation for each share | It never shows the challenge, which B1 must compare with the package's. |
| `frost-core` with its `internals` feature (chosen) | 1.5 ms | |

`cargo run --release -p frostproof-evidence --example judge_times`, 10-of-15, three runs on a loaded Zen 5 machine:

| step | median of each run, µs |
| --- | --- |
| parse the package | 1,214, 1,283, 1,550 |
| judge one envelope of a parsed package | 236, 238, 299 |
| judge one proof | 1,454, 1,475, 1,894 |
| reject a proof with a forged envelope | 33, 37, 42 |
| verify a bundle with six accusations | 1,702, 1,720, 2,146 |

Parsing is 21 constant-time subgroup checks and a multiscalar multiplication inside the library. We leave that cost:
judgements are rate-limited, and avoiding it means trusting our own point validation.

## Decisions

- **Two errors are guilt, by name.** `MalformedScalar` from decoding the share, and `InvalidSignatureShare` whose culprit
  list is exactly the sender. The library's error type is `non_exhaustive`, so the compiler demands a catch-all arm; that arm is
  indeterminate. Treating `is_err()` as guilt would convict a member for a bad verifying share in the observer's manifest.
- **An undecodable share convicts only under a well-formed package.** It would be cheaper to convict at once. But one
  definition of the offence, with no shortcut, is what a second checker has to reproduce.
- **The envelope's signature is checked before the package is parsed.** A forged proof then costs 37 µs, not 1.5 ms.
- **Only the sender's verifying share is decoded.** Building the library's `PublicKeyPackage` would add 14 subgroup checks.
- **The challenge is in the package.** A signer whose arithmetic disagrees with the judge's signs a package that the
  judge finds malformed, so the verdict is indeterminate.
- **Every accusation in a bundle must verify**, even beyond f + 1. Skipping bad ones would let anyone add the name of a
  member that never accused to a bundle that is still accepted.

## What the offline checker adds

The nodes validate their manifest when they load it. The checker's manifest may come from an adversary, so it checks the
descriptor's polynomial and the enrollments of the accused and the accusers. It does so for an entry only when a bundle relies on it. One
bundle against 4,000 groups then takes 0.2 s, nearly all JSON parsing. 2,000 bundles of distinct groups take 5.8 s of CPU, spread over
all cores, and a profile shows only curve arithmetic at the top.

We considered accepting a bundle with a warning when an enrollment is missing. That is sound, since the envelope covers
the package hash, which covers the descriptor hash and so the organization's name. We refuse it anyway: a report that
names an organization should rest on a statement in which that key claims the name explicitly, and a warning is easy to
overlook. The price is that a group must be fully enrolled before it signs, or a cheater could withhold its enrollment.
