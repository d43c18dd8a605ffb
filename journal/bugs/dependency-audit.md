# A second audit of the dependencies, with an old database

The audit in [design-review.md](../decisions/design-review.md) used the advisory database of 2027-01-01. Eight crates were added after it: `blake2`, `crc`, `crc-catalog`, `foldhash`,
`libmimalloc-sys`, `mimalloc`, `sha1` and `sha3`.

The only database available for a second audit was that of 2025-02-24, with 734 advisories. `cargo audit` 0.22.1 reports nothing for the 450 crates of `Cargo.lock`.
That says little: the database lacks even RUSTSEC-2026-0620, which the first audit found. So those eight crates have had no current audit.
Yanked versions, the Python package's dependencies and the console's test tools were not checked.

The judge still links curve25519-dalek 4.1.3, and still refuses to compile with the nightly compiler that enables its faulty backend.
