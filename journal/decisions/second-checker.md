# A second checker from the specification alone

## Problem

An auditor should not have to trust our code to believe a bundle. That holds only if `docs/evidence.md` is enough to write a checker.
So the Python checker was written from that page, before its author had opened any Rust source or journal entry.

## Curve arithmetic

| option | result |
| --- | --- |
| Python integers, from section 5 | Not built. It would test the page's curve text most directly, but is new cryptographic code to maintain. |
| `cryptography` (OpenSSL) | Not built. It has no point operations. |
| libsodium through PyNaCl (chosen) | Independent of curve25519-dalek. Its point validation is `element`, and its verification is the strict rule. It reports a product that is the identity as an error, so a zero scalar needs its own branch. |

## Result

The first run agreed with all 60 corpus cases (11 proven, 43 not proven, 6 unreadable), in verdict and evidence id. No encoding or step
was missing or wrong.

A corpus holds only the defects that its author thought of. A test therefore changes one JSON value at a time, in two bundles and a
manifest, and runs both checkers. They agreed on 2,399 variations. They disagreed on two further kinds, which are
the first row below.

| finding | change to the page |
| --- | --- |
| Section 1 calls a value of another type an error. The Rust checker returned `proven` when an object was replaced by the array of its values (34 variations), and when `"dsse"` was replaced by `{"dsse": null}` (2). Serde's derived code accepts both. | None; the Rust checker was fixed. |
| Section 8 implied that omitting any step accepts some corpus bundle. The Python checker names the step that fails, and no case failed at step 2, the degree test, the test of R, the `organization` rule or a rule of section 3. | Section 8 lists them. |
| No verdict was defined for a file that cannot be opened. | It is `unreadable`. |
| Step 10 did not say that z can be 0, where libsodium raises an error. | Step 10 says so. |
| Section 5 named only a Rust library for the strict rule. | It also names libsodium. |

The deviation cannot frame anyone, because hashes and signatures cover the decoded values and every step still runs. It can make two
checkers give different verdicts on a file that someone has rewritten. It was fixed later: `parse_json` now reads through an adapter that
accepts only objects for structs and only strings for unit variants, and the variations include both kinds. A `deserialize_with` on each
field was rejected, because a new field would silently lack it.

The Python tests cover the steps that the corpus omits, except the test of R, for which no input is known: the binding factors are hashes
of the commitments that would have to cancel.

## Limits of the independence

Both checkers and the page come from one project, so an error in the design would be in all three. Section 5's decoding rules were
delegated to libsodium, not implemented from the text.
