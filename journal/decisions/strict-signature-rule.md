# One strict Ed25519 rule

## Problem

RFC 8032 allows verification with or without the cofactor, and libraries also differ on small-order points and on
non-canonical `S`. The owner of a key can make a signature that one library accepts and another rejects. If the coordinator
accepted such an envelope and the judge did not, a cheater could spoil rounds with shares that look attributable and never convict. If
the judge accepted it and an auditor's library did not, an exclusion would have no checkable evidence.

## Options

| option | result |
| --- | --- |
| Whatever each library does | The disagreements above. |
| Cofactored, as in ZIP 215 | Consistent, and permits batch verification. It accepts small-order keys, under which anyone can sign, and signatures that OpenSSL rejects. |
| Strict (chosen) | Cofactorless, canonical `S` and `R`, no small-order key or `R`. What it accepts also satisfies the cofactored equation, so any RFC 8032 library accepts it. |

For evidence, the direction matters: an auditor with a stock library never rejects a signature on which we excluded a
member. An envelope that fails the strict rule counts as silence, which its sender could have had anyway.

The price is that batch verification, which is cofactored, cannot be used. A bundle has seven signatures at about 35 µs each,
which is 14% of its verification (`share-judge.md`). The signing path does not verify envelopes unless the joint signature fails.

The corpus holds three envelopes that lenient verifiers accept, made with the member's own key: `S + L`, `R` the identity,
and `R` with a component of order 8. A fourth, made by the same code with an ordinary nonce, is accepted, which shows that the three
fail for the intended reason.
