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

## The check of a batch

The steps and their order are unchanged: compute the share, sign the envelope, and then check the signed bytes against a coefficient that is verified, a
binding factor that is hashed again, and a challenge that is reduced again. Only the last step, the share equation, is new. It has two forms.

| rounds built together | the equation | cost with IFMA |
| --- | --- | --- |
| one or two | The round keeps the encoding of D + ρE, a by-product of the group commitment. The check compares it with that of zB - cλY. | as before |
| more, or the portable backend | The equations of all shares are added with weights, and the sum must vanish. If it does not, each is checked alone. | a third, from 16 shares on |

| new value | effect of a fault | guard |
| --- | --- | --- |
| a hint of the coordinator | none: the check reads none | A round is built only from hints that were verified ([hints.md](hints.md)). A wrong group commitment would also make the package malformed, which convicts no member. |
| the encoding of D + ρE | the comparison fails; no share reads it | `flipped_bit_yields_the_valid_share_or_none` |
| the stored x of D, of E and of Y | none | Each is checked against its encoding at every use, and computed again if it is wrong. The same test flips those of D and E. |
| D and E of the weighted sum | the binding factor differs | They are decoded from the bytes that the package lists and that the check has just hashed. |
| the index of the member's points | they are not used | The check finds the entry by the envelope's identifier. |
| the one inversion of all coefficients | every coefficient is wrong | Each is verified by itself, without an inversion. |
| a weight | none, unless a share is wrong too | That would be two faults. |
| several shares whose errors cancel | the sum still fails | The weights are 126 bits of a hash of all shares: `errors_that_cancel_yield_no_share`. |

D, E and Y have prime order, so the cofactor in the sum hides nothing. A coordinator cannot make a share invalid, and so has nothing to hide in the sum.

A first draft decoded D and E again from the wire points, which equal the nonce's commitment. That looked more independent, and was weaker than the old
check. If a fault negates a point while the round is built, and a coordinator sends packages that predict this, the package lists -D, the check passes
for D, and the judge convicts. `point_corrupted_during_decoding_yields_no_share` covers it.

Rejected: checking z against a second copy of the nonces and the secret share, with no curve arithmetic. It would save about 3 µs of a batched round and
10 µs of a lone one. But it would no longer evaluate the judge's equation, and the commitments would need a check of their own.
