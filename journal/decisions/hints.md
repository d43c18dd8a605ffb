# Hints from the coordinator

## Problem

Each of ten signers repeats what the coordinator has just computed: 20 square roots and a 10-point multiscalar multiplication. Even with full lanes, building a
round took 22 µs with IFMA and 66 µs with AVX2. Both results are cheaper to check than to compute.

## Options

Times are a signer's, per round, from the `step_times` example (see [batch-arithmetic.md](batch-arithmetic.md)). A package of a 300-byte statement has about 1,150 bytes.

| hint | bytes | saves, IFMA | saves, AVX2 | verdict |
| --- | --- | --- | --- | --- |
| the x of each wire point | 640 | 5 µs | 20 µs | Sent, unless the link is behind. |
| the sum of the binding points times their factors | 32, and 32 for its x | 5 µs from 128 rounds; nothing below 24 | 20 µs | Always sent. |
| seven states of the doubling chain | 448 | nothing from five rounds on | | Not built. It helps only a lone round, whose self-check needs a chain anyway, for its own binding term. |

A wrong hint could be a decline. It is instead computed again, so that no result depends on a hint, and there is no new decline to schedule around. A
coordinator that lies costs a batch about half as much again as one that sends nothing, which it could also achieve with more rounds.

## Why a hint cannot change a result

**An x** is accepted if the curve equation holds and its parity is the encoding's sign bit, which leaves one value. Computed roots pass through the same check.

**The sums** of a batch are accepted if 8 times the sum of w(S - sum of ρE) is the identity, with a weight w for each round. The weights have 126 bits, and
are derived from a hash of each S and of one binding factor per round, which itself hashes every E. A coordinator that wants a wrong S accepted needs
2^126 attempts. The points may have torsion, which a weight would cancel with probability 1/8 or more. So the check is cofactored, and the group
commitment is multiplied by 8 after the addition: a torsion component in S is accepted, and has no effect. If the check fails, every round of the batch is
computed directly.

The first plan was to send the group commitment itself. That needs a subgroup check, or the hiding points in the weighted sum.

## Bytes

The x coordinates add 55% to a small package. Where the link is the limit, they would cost a third of the throughput.

| rule | verdict |
| --- | --- |
| An option of the signer | Its default would be wrong for someone. |
| A signer asks while it has a backlog | Many signers on one saturated machine have no backlog, and need the hints most. |
| **The coordinator omits them while the link has not written its earlier frames** | Chosen. The kernel holds at most 64 KiB that are unsent, so a saturated link shows at once. It costs a second encoding of the message. |

A narrow link that is not saturated still carries them: 0.5 ms per round at 10 Mbit/s. So does the link of a signer with the portable backend, which cannot use them.
