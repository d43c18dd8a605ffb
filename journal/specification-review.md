# The code against its sources

## Problem

Tests show that the code agrees with its authors' reading of a specification. So the code was read independently, beside
the sources, looking for anything that could exclude an honest member, reuse a nonce, sign without authorization, acknowledge before an
fsync, lose a request, or let a peer or a client exhaust memory or cause a panic.

Read: the signer, the gateway, the store, replication, the HTTP API, the formats, the judge, the signing path, the coordinator's handling
of signers and shares, and the transport's framing and links. Not read: the IFMA backend, which is tested differentially, the coordinator's
scheduler, the TLS configuration, provisioning and the clients.

## What was compared

| source | compared | result |
| --- | --- | --- |
| RFC 9591, in the editors' copy: the algorithms of section 4, the ciphersuite of 6.1, and each MUST of sections 4 to 7 | Hash labels and inputs, list order, the identity and subgroup rules, scalar decoding, the signer's own entry, single use of a nonce | No departure beyond those of `rfc-9591.md`. |
| RFC 8032, section 5.1.7, as other projects quote it | The strict rule | The section permits the cofactorless equation; rejecting small orders is stricter, and affects no honest key. ed25519-dalek also decodes a key with y >= p, which `docs/evidence.md` rejects. Such a key has small order or an unknown discrete logarithm, so no verdict differs. |
| DSSE, protocol and envelope | The pre-authentication encoding, both base64 alphabets, optional `keyid`, unknown fields, no second parse | Agrees. A signature written as an array was accepted, until `parse_json` became strict. |
| in-toto, statement and validation model | `_type`, payload types, subjects | **Two mismatches**, below. |
| `PROTOCOL.sshsig` | The signed data, version, empty namespace, `reserved`, armor | Agrees. Armor of 76 columns now has a test. |
| openraft 0.10.2, `RaftLogStorage` and `RaftLogReader` | Serialized writes, a durable vote, entries readable on return and durable at the callback, no holes, atomic reads | Agrees. `purge` does not wait, which is safe since a purge is issued only after its snapshot and the record precedes later writes. |
| openraft, `RaftStateMachine` and snapshots | Atomic position, responses after publication, a durable install that keeps the old state until then | Agrees. The state is transient and `save_committed` is not implemented, so reads must wait for recovery: every answer from the store, other than status and metrics, follows a read barrier. |
| openraft, network and errors | Response order, cancellation, `ForwardToLeader` only before an append | Agrees, but `soft_ttl` is not enforced, on purpose. A call ends with its link or after 30 s, and heartbeats to that one peer stop meanwhile. |
| fjall 3.1.14, flush and recovery | Whether an unsynced journal can leave the state out of order | The journal is synced before a flush, and replay skips what tables hold. With one keyspace, a crash leaves a prefix. The store's write buffer keeps that: it flushes whole batches in order, and before each view. |

## What was found

| finding | fix | test |
| --- | --- | --- |
| The Rust checker proved bundles that `docs/evidence.md` calls unreadable (`second-checker.md`). | `parse_json` reads a struct only from an object. | `struct_is_an_object_at_any_depth`, a corpus case, and the variations of both checkers |
| `verify` and name policies read the subjects of any JSON object. The validation model rejects an unknown `_type`. | Version 1 or 0.1 is required. | `only_an_in_toto_statement_of_a_known_type_verifies_and_has_names` |
| They rejected `application/vnd.in-toto.PREDICATE+json`, which the model allows. | It is read. | the same |
| A retry of a pending request held its payload for up to 300 s, outside admission and the body budget. With 4,096 streams, that is 4 GiB per connection. | It keeps its part of the body budget. | `waiting_retries_count_against_the_body_budget` |
| A short GET yields an envelope of up to 1.4 MB, and nothing bounded the unread ones. | Responses have a budget too. | `unread_responses_count_against_a_budget_until_they_are_dropped` |
| A coordinator can sign one header in many valid ways. The leader verified each differing report, charged nobody, and did so on its only task: 1,024 verifications for one frame from a colluding member. | Signatures are verified only when package hashes differ. | `other_signatures_of_one_header_are_verified_only_at_a_conflict_and_hide_nothing` |
| `data_dir = ""` meant the configuration's directory. | An empty path is an error. | `empty_path_is_an_error_that_names_the_setting` |

The sizes above follow from the limits and were not measured. The three tests of memory and headers fail when their fix is removed.

For the headers, two simpler fixes were rejected. Charging the reporter would let a coordinator exhaust honest members' budgets, by giving
each a different signature. Ignoring such reports would let a colluder store a forged signature first, and so hide a true header.

No way was found to exclude an honest member, reuse a nonce, sign without authorization, acknowledge early or cause a panic.

## Left as it is

`docs/threat-model.md` lists these under "Not covered".

- A policy decline names no requester and no time, so it can be replayed against a later request for the same statement. Binding it to the
  request would not help while the coordinator chooses the request id; the authorization would need a unique field. It was bound to the
  requester and the request id afterwards, which leaves only predictable ids (`signer-policy.md`).
- A forged header report is charged only when a true one meets it. Two colluders can therefore cause a ring's worth of verifications for
  each token of one budget.
- Bodies of up to 64 KiB are outside both budgets.
- `verify` does not read the predicate, so any in-toto statement of the group about that file passes.
