# Design review before release 0.1

The question was whether tuning and parallel work had left repeated logic, dead code, files with several jobs or
needless dependencies. The review used a search for repeated runs of six lines, a count of the uses of each public
item, `cargo tree --duplicates`, and using the commands against a running cluster.

## Repeated logic

The search found 122 pairs, 86 of them alike only in shape. The 40 largest are derive lists, trait signatures of the
adversaries, argument structs and test set-up. It did not find the one real repetition, whose copies shared no line.

| candidate | decision |
| --- | --- |
| Two token buckets: floating-point tokens in `node`, a theoretical arrival time in the gateway | Merged into `node`. The gateway's could only take one token at a time, and the signer charges bytes. |
| Timers: a cancellable map in the gateway, a `BinaryHeap` in the coordinator | Left. The coordinator never cancels, so its use is four lines, and the map would add a hash insert to each attempt. |
| Three settings that each role's configuration repeats | Left. `serde(flatten)` would lose the error for an unknown setting. |
| `map_in_parallel` in `provision` and in the signer | Left. The signer's consumes its items and runs on its configured number of threads. |

## Dead code

Removed: the decoded `Commitment` type with `decode_batch` and `Round::from_commitments`, since coordinators pool wire
commitments; four unused accessors; and an unused dependency. No source file exceeds 500 lines, and none was split.

## Dependencies

| finding | decision |
| --- | --- |
| `base64` in two versions; `jiff` and `rlimit` behind a major version | Updated. |
| `curve25519-dalek` 4 and 5, with two versions each of `sha2`, `digest` and `rand_core` | Left. `frost-ed25519` needs the older ones, and the judge must stay on that library. |
| `hashbrown` in three versions; `itertools`, `getrandom` and `syn` in two | Left. Other crates choose them. |
| Licences | Each linked crate is available under a permissive one. The release archive now carries their notices. |

`cargo audit` 0.23, with the advisory database of 2027-01-01, reports three crates. All come in through `frost-ed25519` 3.0.0, its latest version.

| advisory | does it apply | decision |
| --- | --- | --- |
| RUSTSEC-2026-0620: wrong products for chosen points in the AVX-512 backend of curve25519-dalek 4.1.3 | Only with a nightly compiler, on a processor with IFMA. The judge would then use that backend, and a coordinator chooses the points. | 4.1.4 has the fix, but `frost-ed25519` requires exactly 4.1.3. The evidence crate now refuses to compile on nightly, except for fuzzing. The check was tried by inverting it on stable. |
| Nine soundness advisories for the containers of `heapless` 0.7 | No: `frost-core` calls only postcard's `to_allocvec` and `from_bytes`. | Left. |
| `atomic-polyfill` is unmaintained | No: `heapless` uses it only on microcontrollers. | Left. |

The starting design had warned of the IFMA bug in 5.0, and we had assumed that it was new in that version.

## Tests that failed now and then

| symptom | cause | fix |
| --- | --- | --- |
| The browser test timed out on the Requests view, on a fast idle machine | Chromium can deliver `hashchange` after the next input event. The console then rebuilt the view and dropped the typed text. | The view survives a change of its parameters. |
| A record file had "expected value at column 1" | The reader skipped an incomplete last line, read again, and took the rest of that line for a new one. | It stops at that line. A restarted node also removes a line that SIGKILL cut. |
| "Address already in use" | Not reproduced; three causes were found by reading. A test restarted a signer once its main thread was a zombie, while other threads could hold the port. The probe accepted the port of a node that had just stopped. The ephemeral range was assumed. | Wait for the reaping, probe without SO_REUSEADDR, and read the range. |

The browser race did not show in 60 repetitions of the real test on a loaded machine. Against a mock gateway and with no
step between the navigation and the typing, 2 of 100 repetitions lost the text, and none of 100 after the fix. The first
guess was a poll that replaced the link during a click. That was possible too, and a page now loads once.

A cluster that is initialized now and started much later can still find a port taken. Use `--base-port` for those.

## Use of the commands

| finding | fix |
| --- | --- |
| `sign --namespace git` without `--format sshsig` wrote a DSSE envelope. | It is a usage error. |
| A missing token was reported as a missing HTTP header. | The error names `FROSTPROOF_TOKEN`. |
| A PEM key with spaces at the ends of its lines was refused. | Accepted. |
| The rate limit, and an excluded signer's log, gauge and bundle, had no test on a real cluster. | Added. |

Of 188 variants of a configuration file, a manifest, key files, a bundle and a signature (line ends, byte order mark, key
order, typing errors), the PEM key was the only valid file that was refused.

The console still needs a token that can also sign. A read-only scope would add a variant to the stored `TokenScope`.

## After the value log and the last tuning

The changes from `3ef5531` to `4bf086b` were reviewed in the same way. They add two pairs of repeated runs, both test set-up of the same
shape. No public item and no declared dependency is unused, and no source file exceeds 500 lines. The product's code was frozen
for measurement, so these were left until the next section:

| finding | possible change |
| --- | --- |
| `gateway/src/dispatch/coordinators.rs` ranks coordinators and also tracks which requests each one holds. Its late rate and slow rate are the same moving average and comparison, written twice. | Split it, and give the two rates one type. |
| `gateway/src/driver/leadership.rs` follows terms and links, and now also runs verification jobs and groups proposals. | Move the last two into a file for `Term`. |
| `store/src/backend/disk.rs` implements the backend and also manages generations and `CURRENT`. | Move the generations out. |
| `transport/src/stream.rs` holds the stream traits and all TCP set-up. | Move TCP beside `retransmission.rs`. |
| The reader of version 1 takes its keyspace name from the current engine. | Give it its own constant. The stored files of version 1 would catch a rename. |
| `SnapshotSink for Vec<u8>` is used only by tests and an example. | None: three of them share it. |

`batch_pacer.rs`, replication's `pacer.rs` and `package_batch.rs` all delay work, but share no rule.

From a fresh clone, `scripts/release/build-release` at `63b3341` and `cargo install --locked --git` at `371667e` both gave three programs that work
outside the checkout. Each set ran `frostproof dev`, signed and verified a file, rejected a changed one, and proved both bundles of
`testdata/releases/0.1.0`. It also signed with six members running from `frostproof-signer`, which no set of ten can avoid. The archive has no
`journal/`, so the manual's links into it lead nowhere there.

## The four splits, and a last trial of the installation

| file | result |
| --- | --- |
| `dispatch/coordinators.rs` | `coordinators/mod.rs` selects, `assignments.rs` holds the requests of one coordinator, and `rating.rs` its rates and probation. Both rates are one type, `MovingRate`. |
| `driver/leadership.rs` | `term.rs` runs the verification jobs and groups the proposals. A `Prune` now shares the proposal of its pass; nothing else changes. |
| `backend/disk.rs` | `generation.rs` has the generations and `CURRENT`. The reader of version 1 has its own keyspace name. |
| `transport/src/stream.rs` | It keeps the traits. `tcp/` has the set-up and `retransmission.rs`. |

The search for repeated runs finds 131 pairs, of which the 25 largest were examined by file and line: set-up, derive lists, settings
and signatures, as before. The changes from `696bbac` to `5151077` add four, all alike only in shape. No declared dependency and no public item is
unused; `from_secret_share` of a nonce serves only tests. The duplicated crates are those of the table above, and `cargo audit` was not run again.

From a fresh clone at `5151077`, the release archive and `cargo install --locked --git` each ran `frostproof dev`, signed and verified a file, and proved
a bundle. The Python package, installed from its wheel, ran the example of `docs/python.md` against both clusters, and its checker proved the same bundle.

| what went wrong | fix |
| --- | --- |
| 18 links of the manual led into `journal/`, which the archive lacked. | The archive has the journal, 300 KB. Removing the links would have cut the figures off from their measurements, and there is no public URL to point to. `scripts/release/copy_documents.py` checks each relative link and anchor in the copy, in the release build and in `.ci/run`. Without `journal` in its list it reports those 18. |
| The README had no command to verify a file or to check a bundle. A development cluster has no cheater, and the archive had no bundle. | The README has both commands, and the archive has the sample that they use. |
| The README's commands read as one shell, but `frostproof dev` does not return. | Its comment names the second shell. |

### Release 0.2.0

At `7789e86`, the README's demo ran from a fresh clone, and `cargo install --locked --git` gave working programs. At `3fc082f`, the archive ran
`frostproof dev`, signed and verified a file, and proved the sample bundle. The wheel, installed in a new virtual environment, ran the example of
`docs/python.md` against that cluster, and the command line verified its signature.
