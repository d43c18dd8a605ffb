# Departures from RFC 9591

We read sections 5 to 7 in the editors' copy (`cfrg/draft-irtf-cfrg-frost`). Binding factors, the
challenge, shares and signatures are exactly the RFC's: the published vectors pass, and random
rounds match `frost-ed25519` byte for byte. What differs is how inputs reach those computations.

| the RFC | here | why it is safe |
| --- | --- | --- |
| Section 5: received elements go through `DeserializeElement`, with a subgroup check. | A wire point is the commitment divided by 8. The receiver decodes it canonically, multiplies by 8 and rejects the identity. | The result is always in the prime-order subgroup. Hashes and evidence use the RFC encoding of the result. |
| Section 5.1: `nonce_generate` takes the key share. | It takes a scalar derived from the operator key, because a pooled nonce has no group yet. | The secret only hedges against a weak generator, and this one is as secret as the share. Each nonce still has its own 32 random bytes. |
| Section 5: round one starts a signing operation. | Commitments are sent ahead of time, and one pool serves all of a signer's groups. | Round one does not depend on the message. The binding factor covers the group key and the identifier, and a nonce is used once. |
| Section 5: identifiers are 1 to `MAX_PARTICIPANTS`. | Any distinct non-zero scalars, sorted by value. | Interpolation needs no more, and `frost-ed25519` derives such identifiers. |
| Section 5.2: a signer may store its Lagrange coefficient. | It computes and checks the coefficient in every round, and verifies its own share. | This is stricter. A wrong share that an honest member signed would be grounds for exclusion (P3). |
| Section 6.1: verification uses the cofactored equation. | Verification is ed25519-dalek's strict, cofactorless rule. | What it accepts also satisfies the cofactored equation. FROST signatures have R and the key in the subgroup, where the two agree. |
| Section 5.4: a culprit is known from an authenticated channel. | Each share is in an envelope signed with the operator key. | A channel convinces only the coordinator, whom nobody trusts here. |
| Section 5.3: the coordinator aborts after an invalid share. | It starts another attempt with other members and fresh commitments. | Each attempt is a complete, separate run of the protocol. |

## Cofactor-divided points

A subgroup check is a full scalar multiplication, for each of 20 points at each of 11 parties.
Multiplying by 8 is three doublings, and the sender divides its scalar, which costs no point
operation. Skipping the check was not an option: a torsion component in one commitment would make
honest shares sum to a signature that strict verifiers reject.

The cost is that eight wire encodings denote one commitment. Nothing that is signed or hashed
depends on which one was sent. A signer finds its nonce by the exact bytes that it offered, so a
coordinator that alters them gets a decline.

## Not taken

Section 7.2 describes one binding factor for all signers, which would turn the multiscalar
multiplication into a single product. The RFC advises against it, since the signature then no
longer binds the set of participants. Other RFC 9591 libraries also could not check our evidence.
The gain would be under 10 µs per signer, because the doubling chain remains (`arithmetic.md`).
