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

## Second reading: the value log and the last tuning

The changes from `3ef5531` to `4bf086b` were read in the same way, against P1 to P8 and D1 to D3. The coordinator's tests, the lab and
the store's benchmark were not read.

| question | source | result |
| --- | --- | --- |
| Locator pages are overwritten, which the old keys were not. Can a replayed journal hide a newer page in a table? | fjall 3.1.14, `worker_pool.rs` and `db.rs` | No. The journal is synced before each flush, and replay skips what tables hold. |
| Are values, segment names and ingested tables durable before anything refers to them? | `strace` of a conversion | Yes, but for the generation's directory entry, below. |
| Can a torn end of a segment be read? | `value_log.rs` | No. No locator refers to it, and the first write cuts it off. |
| Can a reader meet a removed segment? | `engine.rs` | No. Epochs end in order, so a reader also holds back the segments that die later. |
| Can a broken download be installed? | `snapshot_transfer.rs` | No. The sink needs the final digest, and a dropped sink removes its generation. |
| Can a result be committed unverified, or by a later term? | `dispatch/verification.rs` | No. Only a verification creates a verdict, and its jobs end with the term. The next leader dispatches the request again. |
| Can the new set of overdue requests name a finished one, and cause a panic? | `dispatch/coordinators.rs` | No. An overdue request has a dispatch record, and finishing clears the set of each record. |
| Do several commands in one proposal exceed a frame? | `proposals.rs` | No. An entry stays under 7 MiB, and a frame holds 16. |

No way was found to lose an acknowledged request, return a wrong answer or cause a panic.

| finding | fix | test |
| --- | --- | --- |
| A new generation's directory entry and the rename of `CURRENT` shared one fsync, and POSIX does not order them. If only the rename survived, the next start would remove the old generation and open an empty one. The replica would then recover as a stale one, and a single replica could refuse to start. | The directory is also synced before the rename. | None: it needs a file system that reorders the two. The order was checked with `strace`. |
| No test of the store failed when the index was not synced before a segment's removal, because closing the engine syncs it. | A test copies the files of an open engine. | `crash_during_retention_leaves_a_prefix_that_accepts_writes`, which fails without that sync |
| No test read during a removal or an installation on another thread, or converted an empty store. | Added; both passed at once. | `reads_succeed_while_segments_are_removed_and_generations_are_replaced`, `empty_version_1_store_is_converted_and_keeps_later_writes` |

The value log (`c25e6d5`) had changed two fault tests. To see whether they were as strict as before, each was run with its defence removed.

| test | with the defence removed | verdict |
| --- | --- | --- |
| `gateway_with_a_corrupted_value_segment_stops`, in place of `gateway_with_a_corrupted_table_stops` | With no report of damaged reads it still passed 3 of 6 runs. It corrupted every record, so the gateway could stop on a recent request at its start. The old test damaged only flushed tables; it was not run this way. | **Weaker.** It now corrupts only the oldest 8 MiB. Without the defence, none of 6 runs ended within 25 s; with it, 12 of 12 passed, and a run takes about 3 s. |
| `corrupted_index_table_fails_its_read` and `corrupted_value_fails_its_read`, which flip one bit | Both fail. | With the test above, they cover what the old one did: tables and values share the path from the report to the exit. |
| `damaged_sealed_journal_is_refused_or_leaves_a_prefix` | With no check for a gap it passed 3 of 3 runs, before the change and after it. | As strict as before, but neither version reached that check. `store_with_two_checkpoints_is_refused` now does, and fails without it. It writes the two checkpoints itself, so no test produces a real gap. |

Left unchanged:

- A verdict finds its request by id. If that request were finished, pruned and submitted again during one verification, the verdict
  would meet the new one. Retention lasts at least a day, so that takes a jump of the wall clock within those milliseconds.
- Each read of a value opens its segment. A gateway that has run out of file descriptors stops when it applies a repeated submission or
  prunes. It loses nothing.
- Each HTTP thread has its own pool of blocking threads, so their limit is 512 per thread and no longer 512 in all.

## Third reading

The changes from `696bbac` to `be0434a` were read again, apart from the lab and the tests. `crates/formats` did not change, the evidence crate gained only
the check for a nightly compiler, and the signer only its `main`. So the earlier comparisons with DSSE, SSHSIG and RFC 8032 stand, and were not repeated.

| question | result |
| --- | --- |
| Does `verify_share_sum` follow from RFC 9591's share equation? | Yes. The equations of all participants add up to `zB = R + cY`, and it subtracts those of the absent ones. It only filters: the judge still decides guilt. Two invalid shares that cancel now go unnoticed in a stalled round too. |
| Is a snapshot exact, although it joins the write buffer and the engine at two moments? | Yes. It is taken under the lock of `apply`, and a batch that is flushed in between is in both parts. |
| Can a segment number be used twice? | Only one above the recovered head, to which no locator refers. The first write truncates it. |
| Can a verdict meet a request without its dispatch record? | No. A disconnect keeps the record, and another dispatch replaces it. |
| Can the pacer divide by zero, or its count go back? | No. It divides only at 2,500 commands/s or more, and a snapshot does not change the count. |

| finding | fix | test |
| --- | --- | --- |
| Start-up removed every generation that `CURRENT` did not name. With that file deleted, or with a wrong number in it, it removed the whole state and opened an empty one. No crash does that, but a partial restore can. Peers would refill it; a single gateway with a purged log lost its only copy, and refused to start only afterwards. | If `CURRENT` names no existing generation and another one holds data, the store refuses to open and removes nothing. An interrupted first creation holds no data, and is still repeated. | `store_with_a_missing_or_wrong_current_file_is_refused_and_kept`; with the file deleted, the old code returned an empty store. `interrupted_creation_of_a_store_is_repeated` |

Left unchanged:

- A generation of version 2 counts as holding data once it has a value segment. One with tokens and no request is still removed.
- The last holder of a replaced generation, or of a rejected download, removes its files on its own thread, which can be a runtime's worker.
  That can stall calls once per snapshot. It was not measured.

### The dispatch window, concurrent barriers and the pacer's CPU signal

The changes up to `c329e97` were read as they landed, and no fault was found.

| question | result |
| --- | --- |
| Can a call be served by a barrier that began before it, now that calls take no lock? | No. The replica starts a round only after it has taken its callers from the queue. `synchronized_at` keeps the latest start of a finished barrier. |
| Can groups that cannot sign hold the window of 2,048 for ever? | No. 128 groups with 16 requests each can fill it, but a timeout moves a request to the retry queue, which is outside the window. Other groups wait for that timeout. |
| Can the dispatch loop spin? | No. Each turn pops an entry, and a retry's turn starts only with a token. |
| Are the scheduler statistics always those of one thread? | Yes. Replication runs on a single-threaded runtime. Without statistics, the rate alone decides. |

`be0434a` gave `reports_a_cheater_whose_background_check_was_dropped` more stalled attempts, since a check now costs fewer tokens. Two defences
can find that cheater: a late completion checks all shares again, and a dropped check is queued again when its attempt expires. Each row is one run; the test is deterministic.

| removed | the test before `be0434a` | the test after it |
| --- | --- | --- |
| nothing | passes | passes |
| the second defence | passes | passes |
| both | fails | fails |

So the test is as strict as before. But no test of the coordinator reached the second defence. `repeats_a_dropped_background_check_when_its_attempt_expires`
now does, and fails without it.

## Reading of 0.2

A model that had written none of the code read it at `dd5ecc6`, and then the product's changes up to `23c1093`. It read all of replication, the signer's
path from a package to its share and audit record, acceptance and the HTTP server, the store's commands, backup and restore, manifest delivery and
approvals, the transport's framing, and the new formats. Of the coordinator and the gateway's dispatch it read only the changes after `dd5ecc6`.
It did not read the clients' failover or the console.

openraft and mimalloc were compared with their sources. For fjall, hyper, rustls, tokio, vmclock, RFC 9580, minisign and in-toto, the reader relied on what it knew of
the contract and did not open the text.

| question | source | result |
| --- | --- | --- |
| Does `ForwardToLeader` mean that nothing was appended? | openraft 0.10.2, `raft_core.rs` | Yes. A truncated entry gets `LogEntryDiscarded`, which counts as an unknown outcome. |
| An append without entries gets no response. Can an earlier response then confirm a later read? | `NetStreamAppend`, `InflightAppendQueue` | No. Responses need not match requests one to one, and a log id is credited with its earliest sending time. |
| Every vote request lifts the leader's lease. Does a pre-vote too? | `engine_impl.rs` | No. A pre-vote always honors the lease, and reads use ReadIndex. |
| Can `mi_any_heap_contains` take a block of the system's allocator? | mimalloc 3 | Yes. It uses the checked look-up of the page map. |
| Can a share leave before its record is synced, or a nonce be used twice? | `shares.rs`, `storage.rs`, `nonce_pool.rs` | No way was found. Direct I/O kept the `fdatasync`. |
| Can the id filter hide a stored request, and so break P7? | `id_filter.rs`, `engine.rs` | No. It excludes nothing until its scan ends, and the write buffer answers until an id is inserted. |
| Can a late copy of `AddToken` undo a revocation? | `apply.rs` | No. The key stays. |

| finding | reproduction | fix |
| --- | --- | --- |
| A restore went back to the first manifest. Published editions are in `data_dir`, which the procedure moves aside. A stolen gateway key would have been a voter again. | After a restore, the gateways ran serial 1 and acknowledged a request for a group that serial 2 had retired. | `60790f6` refuses a serial below the backup's. An edition that is later than the backup still depends on the operator. |
| `name_patterns` restricted no file name once `verify` matched the last path component. | `verify other.tgz` accepted the subject `left-pad-1/other.tgz`, which `left-pad-*.tgz` matches. | `2d964f0` |
| Verifiers disagree on a carriage return inside a line of cleartext. | `gpgv` 2.2 accepted the signatures of 11 unusual texts. `sqv` 1.1 rejected the text signature of `a\rb`. | `b20261f` rejects such a text. |
| `setup.md` promised that nodes refuse a changed requester key. | All nodes loaded such an edition. Approvals name the key, so it gains no authority. | The page was corrected. |

Left unchanged, and found only by reading:

- A subject such as `left-pad-://left-pad-1.tgz` still passes that pattern. `verify` takes it for a URI, matches by digest, and says that it did not check the name.
- A response's stall timer counts only its own stream. Hundreds of large responses on one slow HTTP/2 connection could close it while the client reads.
- A gateway refuses requests from a stolen key at once, but counts that replica's replies until it has left the membership.
