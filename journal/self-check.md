# What the self-check reads

## Problem

P3 says that no honest member is excluded, and a signed invalid share is enough to exclude one. An independent check flipped one bit
of a waiting round's challenge or binding factor. The share and its self-check read the same stored value, so the equation held and an
invalid share was signed.

## Every value that a conviction depends on

The fault model is one corrupt value, at any time between the package's arrival and the reply.

| value | effect of a fault | guard |
| --- | --- | --- |
| anything from which the challenge is computed, before it is | another challenge | The signer declines, and a judge would call the package malformed. |
| nonce, secret share, an arithmetic result | the equation fails | the share equation, as before |
| the member's points, its binding term, its verifying share | the equation fails; no share reads them | the same |
| challenge | **was a conviction** | The check reduces it again from the hash digest. |
| binding factor | **was a conviction** with the portable backend | The check hashes it again from the encoded list. |
| another participant's identifier | **was a conviction**: the coefficient was verified against the same list | The list is an input of that hash. |
| the key share's identifier | **was a conviction** if the coordinator listed the commitment twice | The check finds the entry by the envelope's identifier. |
| the share, after the check and before the envelope's signature | **was a conviction** | The check now runs after the signature, on the signed bytes. |
| package hash, or the envelope's identifier | no package or key matches | None is needed: the envelope proves nothing. |
| the envelope after its signature | the signature fails | None is needed. |

The last three convictions were not in the report, and were found by making this table. Checking the envelope that is sent would not
do for the last: if only the signed copy is corrupt, a coordinator finds it in 256 guesses.

## Options

| option | added time per signer | verdict |
| --- | --- | --- |
| Run the B1 judge on each envelope | about 1 ms (estimate) | Three times a signer's whole round. |
| Build the round twice | 43 µs (`arithmetic.md`), and the message is hashed again | Leaves the share unguarded until it is signed. |
| A checksum over the round | under 1 µs (estimate) | The same, and it misses a fault between a value's last use for the challenge and the checksum. |
| **Derive the three scalars again, after signing the envelope** | 5 µs | Chosen. |

## Cost

The `step_times` example, old and new alternately, five runs each, on a busy Zen 5 machine. The share with its self-check took 10.4 to
16.4 µs before and 15.6 to 21.3 µs after. Best against best, that is 5.2 µs per signer and 0.05 ms per signature, for any message size.

Not covered: two faults that agree with each other, and faults in code.
