# Fuzzing

Problem: CI has a stable toolchain and little time, but fuzz targets that CI never compiles decay.

The properties are ordinary functions in `crates/fuzzing`. Seeded tests call them on 15,500 fixed inputs, and each target in
`fuzz/` is one call. Keeping the functions inside `fuzz/` would have made CI compile every dependency twice.

## The signer needs structured input

Random bytes never carry a valid signature, so a byte-level target stops at the authorization. The `signer` target decodes
its input into steps of an adversary that holds every other key, and may sign again after each edit. Its 500 seeded inputs
yield 3,158 shares, 1,034 accusations and ten kinds of decline, and the test fails if a kind is no longer reached. The
property is stricter than "never convicted": the judge must answer *valid*.

Four deliberate faults in the signer, each alone:

| fault | caught at seed | as |
| --- | --- | --- |
| The challenge is not compared | 0 | indeterminate: challenge mismatch |
| The commitment count is not checked | 1 | indeterminate: commitment count |
| The authorization is not verified | 0 | no authorized request has the package |
| The nonce generator is seeded from the clock | 0 | a nonce signed twice |

"Never convicted" alone would have missed the first two.

## Runs

Two processes per target on an overloaded machine. The second pass continued from the corpus of the first.

| target | inputs in about 135 s, with AddressSanitizer | inputs in about 185 s, without it and without comparison tracing | failures |
| --- | --- | --- | --- |
| `frames` | 44,695 | 104,440 | 0 |
| `bundles` | 1,769,568 | 22,363,335 | 0 |
| `manifests` | 339,914 | 8,530,095 | 0 |
| `signer` | 3,303 | 19,356 | 0 |

These runs are short, and coverage was still growing. The two targets that run a signer are slow, presumably because the curve
arithmetic is instrumented too. Not fuzzed: the gateway's and the coordinator's handling of decoded messages, the replication
messages, and the audit log reader.
