# Validating 60,000 verifying shares

## Problem

A node must not trust a group whose verifying shares are off the group key's polynomial: honest shares
would verify one by one and never sum to a signature. A verifying share with a torsion component is as
bad, since the reference library rejects it and that member could never be convicted. Gateways and
coordinators load 4,000 to 40,000 groups, and 2,500 signers load about 24 each, all at once.

## Options

Per 10-of-15 group (16 points): the minimum of 501 runs of a stand-alone loop, on one Zen 5 core with IFMA.

| step | option | time | |
| --- | --- | --- | --- |
| decompression | | 66 µs | |
| subgroup check | `is_torsion_free`, constant time | 300 µs | |
| | variable-time multiplication by the group order | 240 µs | chosen; the inputs are public |
| polynomial | six interpolations, one per surplus point | 432 µs | |
| | one random linear relation, and a second for the exact degree | 175 µs | chosen |

The relation is a word of the dual Reed-Solomon code, with its randomness hashed from the descriptor. The
second multiplication rejects a polynomial of lower degree, which would let fewer than t members sign;
the interpolations do not see that case. The guess that variable time would halve the subgroup check was
wrong: the doublings dominate either way.

Subgroup checks by random subset sums were not built. They need about 64 full checks per batch, and
would save at most half of a cost that the record below removes from every start but the first.

`manifest check` takes 2.8 s of CPU for 4,000 groups and 25 s for 40,000, on scoped threads. An input of
up to 256 groups starts no thread; a global pool would leave 32 threads in each signer process.

## A changed descriptor across restarts

Comparing with the manifest in memory covers only reloads. Keeping a copy of the last manifest costs
22 MB per node and forgets a group that one edition leaves out. So each node keeps `known-groups.json`:
its serial, and a descriptor hash per group key, never removed. A recorded descriptor has passed the
curve checks, so restarts and reloads skip them. An empty disk forgets the record; that is safe for a
signer, which checks its secret shares at each load and signs the descriptor hash into every envelope.

The first version wrote the record before the role's own checks. An edition that a gateway then refused,
for a missing enrollment, had already raised the serial and pinned its descriptors: the gateway could
neither restart with the old edition nor load a corrected one. The role's checks are now a callback that
runs before the write.
