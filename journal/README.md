# The journal

## Decisions

One entry for each key decision, with its options, figures and failures.

| entry | subject |
| --- | --- |
| [acceptance](decisions/acceptance.md) | Acceptance as one state machine |
| [accepted-loss](decisions/accepted-loss.md) | One command for every accepted loss |
| [admission-beside-stalled-groups](decisions/admission-beside-stalled-groups.md) | Admission beside stalled groups |
| [adversary-testing](decisions/adversary-testing.md) | Testing against adversaries |
| [approvals](decisions/approvals.md) | Members approve requesters and formats |
| [arithmetic](decisions/arithmetic.md) | Arithmetic of the signing path |
| [audit-headers-and-archives](decisions/audit-headers-and-archives.md) | One sync per share, longer header windows, and compressed audit segments |
| [audit-log](decisions/audit-log.md) | The signer's audit log |
| [backfill-at-the-gateway](decisions/backfill-at-the-gateway.md) | Backfill at the gateway |
| [backfill-window](decisions/backfill-window.md) | One window for backfill |
| [backup-and-restore](decisions/backup-and-restore.md) | Backup, restore and a full disk |
| [backup-verification](decisions/backup-verification.md) | What a verified backup means |
| [ban-dismissal](decisions/ban-dismissal.md) | A ban dismisses all of its coordinator's cases |
| [baseline](decisions/baseline.md) | The baseline |
| [batch-arithmetic](decisions/batch-arithmetic.md) | Arithmetic for batches, and for processors without IFMA |
| [batching](decisions/batching.md) | Batching |
| [boot-gate](decisions/boot-gate.md) | The boot gate |
| [bound-rounds](decisions/bound-rounds.md) | An exclusion waited for members that could not object |
| [bursts-on-separate-machines](decisions/bursts-on-separate-machines.md) | Releases and restarts on separate machines |
| [canonical-encoding](decisions/canonical-encoding.md) | Canonical encoding and the bundle file |
| [case-contents](decisions/case-contents.md) | A case carries only the accused envelope |
| [check-of-0.4.0](decisions/check-of-0.4.0.md) | The independent check of 0.4.0 |
| [ci-time](decisions/ci-time.md) | The time of CI |
| [client-hedging](decisions/client-hedging.md) | Hedging in the clients |
| [client-limits](decisions/client-limits.md) | A client bounds its own work |
| [client-retries](decisions/client-retries.md) | Retries in the client and in `frostproof sign` |
| [clients-across-regions](decisions/clients-across-regions.md) | Clients across regions |
| [commands-that-need-damaged-files](decisions/commands-that-need-damaged-files.md) | Commands that need a damaged file |
| [commit-batching](decisions/commit-batching.md) | What a commit costs, and when to start one |
| [comparing-histories-without-term-ids](decisions/comparing-histories-without-term-ids.md) | Comparing histories without term ids |
| [coordinator-batches](decisions/coordinator-batches.md) | Classes and batches in the coordinator |
| [coordinator-cpu](decisions/coordinator-cpu.md) | The coordinator's CPU time |
| [coordinator-rebuild](decisions/coordinator-rebuild.md) | Rebuilding the coordinator |
| [coordinator-rounds](decisions/coordinator-rounds.md) | One round trip or two |
| [coordinator-stragglers](decisions/coordinator-stragglers.md) | Stragglers: a timeout, or several signing sets |
| [cost-of-the-fixes-after-0.4.0](decisions/cost-of-the-fixes-after-0.4.0.md) | What the fixes after 0.4.0 cost a release wave |
| [counting-attempts](decisions/counting-attempts.md) | Counting a request's attempts across coordinators |
| [covering-by-risk](decisions/covering-by-risk.md) | Covering by measured risk, and where the slowest requests wait |
| [covering-sets](decisions/covering-sets.md) | Covering sets in place of predicting stragglers |
| [cpu-per-signature](decisions/cpu-per-signature.md) | CPU per signature |
| [datagram-copies](decisions/datagram-copies.md) | Lossy links: copies as datagrams |
| [degraded-regions](decisions/degraded-regions.md) | Where a lost or degraded region's time went |
| [design-review](decisions/design-review.md) | Design review before release 0.1 |
| [development-clusters](decisions/development-clusters.md) | Ports and process lifetime of development clusters |
| [dialing](decisions/dialing.md) | Dialing without name servers |
| [disk-space](decisions/disk-space.md) | Making the disk space follow the live data |
| [each-idea-once](decisions/each-idea-once.md) | Each idea once |
| [earlier-fault-scripts](decisions/earlier-fault-scripts.md) | The earlier fault scripts before release 0.5.0 |
| [editions-in-the-log](decisions/editions-in-the-log.md) | Editions of the manifest are committed to the log |
| [elections-at-saturation](decisions/elections-at-saturation.md) | Why saturated gateways hold elections |
| [end-of-the-audit-log](decisions/end-of-the-audit-log.md) | Where the audit log's end is recorded |
| [event-feed](decisions/event-feed.md) | The event feed |
| [exclusion-delay](decisions/exclusion-delay.md) | The time from an invalid share to its exclusion |
| [failed-fsync](decisions/failed-fsync.md) | Recovery after a failed fsync |
| [failure-detection](decisions/failure-detection.md) | Noticing a failed or slow leader |
| [fault-testing](decisions/fault-testing.md) | Testing faults on real processes |
| [final-cancellation](decisions/final-cancellation.md) | A cancellation is final |
| [formats](decisions/formats.md) | Signature formats |
| [forwarding](decisions/forwarding.md) | Forwarding in place of moving the leader |
| [fuzzing](decisions/fuzzing.md) | Fuzzing |
| [gateway-capacity](decisions/gateway-capacity.md) | What limits the rate |
| [gateway-cpu](decisions/gateway-cpu.md) | The gateways' CPU time, and the leader's task |
| [gateway-dispatch](decisions/gateway-dispatch.md) | Choosing a coordinator |
| [gateway-failover](decisions/gateway-failover.md) | The gateway's part in a fast failover |
| [gateway-flow-control](decisions/gateway-flow-control.md) | One queue, credits and a circuit breaker at the gateway |
| [gateway-memory](decisions/gateway-memory.md) | A gateway's memory under overload |
| [gateway-store](decisions/gateway-store.md) | The layout of the applied state |
| [gateway-threads](decisions/gateway-threads.md) | The gateway's threads |
| [group-binding](decisions/group-binding.md) | Binding a group id to its descriptor |
| [group-history](decisions/group-history.md) | Proving a group's history from its members' lists |
| [guards-after-the-speed-changes](decisions/guards-after-the-speed-changes.md) | The guards after the speed changes |
| [header-resend](decisions/header-resend.md) | Headers that signers resend to a new leader |
| [header-windows](decisions/header-windows.md) | The leader's header windows at 20,000 signatures a second |
| [hints](decisions/hints.md) | Hints from the coordinator |
| [http-api](decisions/http-api.md) | The HTTP API: where requests are admitted, and how tokens are revoked |
| [huge-pages](decisions/huge-pages.md) | Transparent huge pages in gateways and coordinators |
| [incremental-editions](decisions/incremental-editions.md) | An edition costs its change |
| [independent-check](decisions/independent-check.md) | The independent check on separate machines |
| [interface-timings](decisions/interface-timings.md) | Timings of the commands and the single calls |
| [isolation-profiles](decisions/isolation-profiles.md) | Where one group's burst delays the others |
| [isolation](decisions/isolation.md) | Withheld large packages, the stall after an outage, T17 and T10 |
| [lab-measurement](decisions/lab-measurement.md) | Measuring a cluster from the machine that runs it |
| [large-commands](decisions/large-commands.md) | Large commands in the log |
| [large-payload-backlog](decisions/large-payload-backlog.md) | A backlog of large payloads |
| [large-payload-stalls](decisions/large-payload-stalls.md) | What other requests wait for beside large payloads |
| [large-releases](decisions/large-releases.md) | Large releases and other groups |
| [lasting-path-changes](decisions/lasting-path-changes.md) | Timeouts after a path has become longer for good |
| [leader-batches](decisions/leader-batches.md) | Batches, classes and distances at the leader |
| [leader-placement](decisions/leader-placement.md) | Placing the leader |
| [leader-task](decisions/leader-task.md) | The leader's task |
| [learners-before-the-edition](decisions/learners-before-the-edition.md) | Learners come before the edition |
| [log-engine](decisions/log-engine.md) | The Raft log and the commit path |
| [long-history](decisions/long-history.md) | A history of 20 million requests |
| [lossy-links](decisions/lossy-links.md) | Lossy links: jitter looked like queueing |
| [manifest-delivery](decisions/manifest-delivery.md) | Delivering manifests |
| [manifest-validation](decisions/manifest-validation.md) | Validating 60,000 verifying shares |
| [many-machines](decisions/many-machines.md) | Tens of machines, and 1,000 |
| [mass-restarts](decisions/mass-restarts.md) | Restarts of coordinators and signers |
| [member-time-in-a-release](decisions/member-time-in-a-release.md) | A member's time in a release |
| [membership](decisions/membership.md) | Changing the gateways |
| [move-and-repair-of-segments](decisions/move-and-repair-of-segments.md) | The speed of the move into segments, and commands that wait for a repair |
| [nonce-commitments](decisions/nonce-commitments.md) | The library for nonce commitments |
| [nonce-pools](decisions/nonce-pools.md) | Where a signer keeps its nonces |
| [object-ownership](decisions/object-ownership.md) | Which objects a cluster owns, and which it may delete |
| [one-commit-at-a-time](decisions/one-commit-at-a-time.md) | One commit at a time |
| [one-sync-for-a-batch](decisions/one-sync-for-a-batch.md) | One sync for a batch of shares |
| [openpgp-and-minisign](decisions/openpgp-and-minisign.md) | OpenPGP and minisign |
| [operations](decisions/operations.md) | The console, metrics and backups |
| [outcomes-name-their-sequence](decisions/outcomes-name-their-sequence.md) | Outcomes name their request's sequence |
| [overload](decisions/overload.md) | Overload |
| [partial-enrollment](decisions/partial-enrollment.md) | A group starts before all members have enrolled |
| [performance-of-0.1.0](decisions/performance-of-0.1.0.md) | Performance of release 0.1.0 |
| [performance-of-0.2.0](decisions/performance-of-0.2.0.md) | Performance of release 0.2.0 on one machine |
| [performance-of-0.4.0](decisions/performance-of-0.4.0.md) | Performance of release 0.4.0 on one machine, and what stops each missed target |
| [power-loss-check](decisions/power-loss-check.md) | Real power loss after the segments |
| [preconditions-of-calls-and-commands](decisions/preconditions-of-calls-and-commands.md) | Each call and command names its state, or happens once |
| [provisioning](decisions/provisioning.md) | From key packages to a manifest |
| [proxy](decisions/proxy.md) | Failover for callers that do not hedge |
| [receive-windows](decisions/receive-windows.md) | TCP's receive window in a release |
| [recovery-times](decisions/recovery-times.md) | Recovery after partitions and restarts |
| [refused-links](decisions/refused-links.md) | Links below version 3 are refused |
| [region-and-bulk-scenarios](decisions/region-and-bulk-scenarios.md) | Scenarios for regions and for a catalogue |
| [release-timeline](decisions/release-timeline.md) | The timeline of a release, and the slowest single requests |
| [restart-backlog](decisions/restart-backlog.md) | The backlog of a mass restart |
| [restart-beside-a-dead-peer](decisions/restart-beside-a-dead-peer.md) | Restarting while a peer is dead |
| [restart-marker](decisions/restart-marker.md) | A process restart beside dead peers |
| [restored-memory](decisions/restored-memory.md) | What a restored signer can consult |
| [retry-feedback](decisions/retry-feedback.md) | Timeouts that follow the queueing |
| [returned-evidence](decisions/returned-evidence.md) | Exclusions that a restore loses |
| [rfc-9591](decisions/rfc-9591.md) | Departures from RFC 9591 |
| [roles-and-trust](decisions/roles-and-trust.md) | Three roles, and what passes through whom |
| [scale-failures](decisions/scale-failures.md) | Failures that appear only at scale |
| [scripts-after-the-control-plane](decisions/scripts-after-the-control-plane.md) | The fault scripts after the move into the log |
| [search](decisions/search.md) | Search by digest, name, requester and time |
| [second-checker](decisions/second-checker.md) | A second checker from the specification alone |
| [segments](decisions/segments.md) | Finished requests become segments |
| [self-check](decisions/self-check.md) | What the self-check reads |
| [setup-calls-name-their-deployment](decisions/setup-calls-name-their-deployment.md) | Setup calls name their deployment |
| [share-judge](decisions/share-judge.md) | The share judge |
| [share-verifications](decisions/share-verifications.md) | Share verifications per exclusion |
| [shared-stalls](decisions/shared-stalls.md) | Stalls: extra attempts, slow exclusions and waits of 1.2 s |
| [signed-headers-between-gateways](decisions/signed-headers-between-gateways.md) | Signed headers between gateways |
| [signer-batches](decisions/signer-batches.md) | A signer's quanta, classes and workers |
| [signer-cpu](decisions/signer-cpu.md) | The signer's CPU time |
| [signer-fairness](decisions/signer-fairness.md) | Sharing a signer among coordinators and groups |
| [signer-memory](decisions/signer-memory.md) | A signer's memory during a backfill |
| [signer-policy](decisions/signer-policy.md) | Which declines are signed |
| [signer-regression](decisions/signer-regression.md) | Why the signers cost more than in 0.1.0 |
| [signer-scheduling](decisions/signer-scheduling.md) | Threads and wake-ups in the signer |
| [signers-in-three-regimes](decisions/signers-in-three-regimes.md) | What a share costs: sparse, under Zipf traffic, and in bulk |
| [simulator](decisions/simulator.md) | The deterministic simulator |
| [specification-review](decisions/specification-review.md) | The code against its sources |
| [spreading-a-release](decisions/spreading-a-release.md) | Spreading a release over coordinators and members |
| [stall-diagnosis](decisions/stall-diagnosis.md) | Showing a stall |
| [stock-tools](decisions/stock-tools.md) | How git, rpm, cosign and python-tuf call frostproof |
| [store-cpu](decisions/store-cpu.md) | The store's CPU time, and a filter of request ids |
| [streaming-a-catalogue](decisions/streaming-a-catalogue.md) | Streaming a catalogue |
| [strict-signature-rule](decisions/strict-signature-rule.md) | One strict Ed25519 rule |
| [test-races](decisions/test-races.md) | Finding races in tests with injected delays |
| [test-strictness](decisions/test-strictness.md) | Do the tests fail without their fixes? |
| [the-last-commits-of-a-rollback](decisions/the-last-commits-of-a-rollback.md) | The last commits before a rollback |
| [three-regions-on-separate-machines](decisions/three-regions-on-separate-machines.md) | Three regions on separate machines |
| [time-in-the-log](decisions/time-in-the-log.md) | Time is in the log |
| [token-authority](decisions/token-authority.md) | Where a token's authority is decided |
| [token-lease](decisions/token-lease.md) | Confirming a token without a lease |
| [tracing-a-token](decisions/tracing-a-token.md) | Tracing a leaked token |
| [transport](decisions/transport.md) | Links between nodes |
| [trial-download-before-a-state-replacement](decisions/trial-download-before-a-state-replacement.md) | A trial download before a state replacement |
| [trusted-publishers](decisions/trusted-publishers.md) | A CI job's own identity |
| [unapproved-requesters](decisions/unapproved-requesters.md) | An unapproved requester and its group's circuit |
| [unknown-is-not-zero](decisions/unknown-is-not-zero.md) | The status says what it does not know |
| [upgrade](decisions/upgrade.md) | Upgrading a running 0.1.0 |
| [value-log](decisions/value-log.md) | Requests leave the LSM tree |
| [wait-under-overload](decisions/wait-under-overload.md) | The wait of an admitted request under overload |
| [what-backfill-delays](decisions/what-backfill-delays.md) | What backfill delays |
| [where-the-time-goes-after-tuning](decisions/where-the-time-goes-after-tuning.md) | Where the time goes after the second tuning |
| [where-the-time-goes-with-batches](decisions/where-the-time-goes-with-batches.md) | Where the time goes with batches and classes |
| [where-the-time-goes](decisions/where-the-time-goes.md) | Where the time goes at full size |
| [witnesses](decisions/witnesses.md) | Signers and coordinators witness the log |
| [zone-loss-on-many-machines](decisions/zone-loss-on-many-machines.md) | The zone-loss wave on 400 and 500 machines, with a profile |
| [zone-loss-on-one-machine](decisions/zone-loss-on-one-machine.md) | Zone loss on one machine |
| [zone-loss-on-separate-machines](decisions/zone-loss-on-separate-machines.md) | Zone loss on separate machines |
| [zone-return](decisions/zone-return.md) | The return of a zone, and of a restarted gateway |

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.

| entry | subject |
| --- | --- |
| [abandoned-lists-block-gateway](bugs/abandoned-lists-block-gateway.md) | Abandoned list calls blocked other tokens for minutes |
| [absent-cheater-kept-its-exclusion-unlisted](bugs/absent-cheater-kept-its-exclusion-unlisted.md) | An absent cheater kept its exclusion out of a restored registry |
| [accusations-lost-with-a-leader](bugs/accusations-lost-with-a-leader.md) | A leader change discarded a case's accusations |
| [acknowledged-request-reported-as-rejected](bugs/acknowledged-request-reported-as-rejected.md) | An acknowledged request was reported as rejected |
| [added-gateway-refused-its-edition](bugs/added-gateway-refused-its-edition.md) | A gateway that was added to a single one refused the edition that listed it |
| [admission-counts-replays](bugs/admission-counts-replays.md) | Replays and just-committed requests counted against admission |
| [alerts-miss-or-invent-faults](bugs/alerts-miss-or-invent-faults.md) | Alerts and counters missed faults, and one alert invented one |
| [already-signed-but-not-verifiable](bugs/already-signed-but-not-verifiable.md) | `sign` kept signature files that stock verifiers reject |
| [announcement-of-a-lower-term](bugs/announcement-of-a-lower-term.md) | A restored leader's announcement was lost |
| [api-memory-outside-budgets](bugs/api-memory-outside-budgets.md) | The API held gigabytes outside its budgets |
| [apply-backlog-deadlock](bugs/apply-backlog-deadlock.md) | A restarted follower never applied its backlog |
| [approval-applied-an-unloaded-policy](bugs/approval-applied-an-unloaded-policy.md) | An approval applied a policy that was never loaded |
| [approve-beside-an-unsaved-edition](bugs/approve-beside-an-unsaved-edition.md) | `manifest approve` read an earlier edition than the signer ran |
| [approve-restores-withdrawn-term](bugs/approve-restores-withdrawn-term.md) | `approve` restored a withdrawn term |
| [archived-segment-returned-after-a-kill](bugs/archived-segment-returned-after-a-kill.md) | An archived segment returned after a kill |
| [arguments-skipped-by-name](bugs/arguments-skipped-by-name.md) | `sign` and `verify` skipped files by name alone |
| [attempts-across-coordinators](bugs/attempts-across-coordinators.md) | A cheater spoiled ten attempts of one request |
| [audit-damage-as-torn-write](bugs/audit-damage-as-torn-write.md) | A zeroed sector in the audit log passed as a torn write |
| [audit-log-quota](bugs/audit-log-quota.md) | A coordinator could fill a signer's disk |
| [audit-search-of-incomplete-names](bugs/audit-search-of-incomplete-names.md) | `audit search --name` missed subjects after the 16th |
| [audit-second-requester](bugs/audit-second-requester.md) | The audit log omitted a statement's second requester |
| [backend-specific-fault-test](bugs/backend-specific-fault-test.md) | A fault test failed on processors without AVX-512 IFMA |
| [backfill-counted-twice](bugs/backfill-counted-twice.md) | Backfill counted twice, and got 429 below its limit (K37) |
| [backfill-starved-in-its-group](bugs/backfill-starved-in-its-group.md) | A backfill request waited for its group's whole backlog |
| [background-writes-ignored-the-reserve](bugs/background-writes-ignored-the-reserve.md) | Background writes ignored the disk's reserve |
| [backup-during-the-move-filled-the-disk](bugs/backup-during-the-move-filled-the-disk.md) | A backup during the move into segments filled the disk |
| [backup-staging](bugs/backup-staging.md) | A backup exposed all payloads to other users |
| [batch-waited-although-a-gateway-returned](bugs/batch-waited-although-a-gateway-returned.md) | A batch waited for `Retry-After` although a gateway had returned (K22) |
| [batched-heartbeats-stopped-dispatches](bugs/batched-heartbeats-stopped-dispatches.md) | Batched heartbeats stopped every repeated dispatch |
| [blocked-log-pipe](bugs/blocked-log-pipe.md) | A blocked log pipe stopped all signing |
| [body-buffer-copies](bugs/body-buffer-copies.md) | A large body's earlier buffers stayed resident |
| [browser-tests-fail-during-elections](bugs/browser-tests-fail-during-elections.md) | End-to-end tests that failed now and then |
| [browser-tests-hid-server-errors](bugs/browser-tests-hid-server-errors.md) | The browser tests hid server errors |
| [byte-order-mark-inside-a-pem-file](bugs/byte-order-mark-inside-a-pem-file.md) | A byte order mark inside a PEM file hid a certificate |
| [call-without-a-header-undid-later-ones](bugs/call-without-a-header-undid-later-ones.md) | A call without its header undid later ones |
| [cancel-did-not-count-signed-requests](bugs/cancel-did-not-count-signed-requests.md) | `cancel` did not say that most requests were already signed |
| [cancel-stopped-at-its-first-error](bugs/cancel-stopped-at-its-first-error.md) | `cancel` stopped at its first error |
| [cancellation-readmits-a-cheater](bugs/cancellation-readmits-a-cheater.md) | A cancelled dispatch let a known cheater spoil further attempts |
| [cancelled-calls-closed-their-connection](bugs/cancelled-calls-closed-their-connection.md) | Cancelled calls closed their HTTP/2 connection (K47) |
| [case-backlog-slowed-a-release](bugs/case-backlog-slowed-a-release.md) | A backlog of cases slowed the release of a healthy group |
| [case-behind-dead-links](bugs/case-behind-dead-links.md) | A leader that was cut off from the signers held its cases |
| [case-burst-on-connect](bugs/case-burst-on-connect.md) | A connecting signer got all open cases at once |
| [cases-after-a-ban](bugs/cases-after-a-ban.md) | A ban dismissed the cases of correct rounds |
| [cases-starved-rounds](bugs/cases-starved-rounds.md) | Cases and bundles delayed the rounds of other groups |
| [change-of-store-lost-segments](bugs/change-of-store-lost-segments.md) | A change of `[archive]` lost sight of archived segments |
| [changed-requester-key](bugs/changed-requester-key.md) | Nodes loaded an edition that changed or deleted a requester's key |
| [chown-under-the-systemd-filter](bugs/chown-under-the-systemd-filter.md) | A redundant `fchown` blocked editions and imports |
| [clients-gave-up-in-an-outage](bugs/clients-gave-up-in-an-outage.md) | The clients gave up early in an outage |
| [clock-jump-refusals](bugs/clock-jump-refusals.md) | A short jump of the leader's clock refused a stalled group's backlog |
| [closed-standard-error](bugs/closed-standard-error.md) | Client commands aborted when standard error was closed |
| [concurrent-calls-missed-the-listed-gateway](bugs/concurrent-calls-missed-the-listed-gateway.md) | Concurrent calls missed the gateway that their group lists |
| [concurrent-imports](bugs/concurrent-imports.md) | Overlapping imports lost a secret share |
| [concurrent-journal-fsync](bugs/concurrent-journal-fsync.md) | The store could report a state as durable after a failed fsync |
| [concurrent-uploads](bugs/concurrent-uploads.md) | Overlapping uploads lost a public share |
| [console-counts-spare-members-itself](bugs/console-counts-spare-members-itself.md) | The console showed spare members in a group that cannot sign |
| [console-keeps-old-requests](bugs/console-keeps-old-requests.md) | The console showed requests as pending after they had finished |
| [console-misreports-recovery](bugs/console-misreports-recovery.md) | The console misreported groups while gateways recovered |
| [correction-at-a-replaced-voter](bugs/correction-at-a-replaced-voter.md) | A correction that was published at a replaced voter reached no other node |
| [cosign-reads-only-sha256](bugs/cosign-reads-only-sha256.md) | cosign rejected an envelope with another digest than SHA-256 |
| [current-names-a-partial-generation](bugs/current-names-a-partial-generation.md) | A wrong `CURRENT` could select a partial generation |
| [cursor-reveals-other-groups](bugs/cursor-reveals-other-groups.md) | A cursor revealed other groups' release labels |
| [cut-coordinators-withheld-the-permit](bugs/cut-coordinators-withheld-the-permit.md) | Coordinators with broken links withheld the permit of the working one |
| [damaged-index-files](bugs/damaged-index-files.md) | A damaged index was served as a complete store |
| [declaration-during-a-change](bugs/declaration-during-a-change.md) | `declare-lost` during a membership change |
| [declaration-raced-with-probes](bugs/declaration-raced-with-probes.md) | Declaring a former name lost on a peer stopped the re-keyed gateway |
| [declared-loss-revived-credentials](bugs/declared-loss-revived-credentials.md) | A declared loss revived credentials, cancelled requests and a short retention period |
| [declined-group-counted-as-unapproved](bugs/declined-group-counted-as-unapproved.md) | A declined group counted as waiting for approval |
| [declined-groups-and-withdrawn-terms](bugs/declined-groups-and-withdrawn-terms.md) | Later commands undid an operator's refusal |
| [declined-substitute-rotated-the-leader](bugs/declined-substitute-rotated-the-leader.md) | One declined request changed the leader every 10 s |
| [delayed-calls-undo-later-ones](bugs/delayed-calls-undo-later-ones.md) | A delayed call undid a later one |
| [delayed-command-stored-a-deleted-request](bugs/delayed-command-stored-a-deleted-request.md) | A delayed command stored a deleted request again |
| [deleted-request-answers-for-its-successor](bugs/deleted-request-answers-for-its-successor.md) | A deleted request answered for the next one with its key |
| [deleted-requests-stayed-in-the-store](bugs/deleted-requests-stayed-in-the-store.md) | Deleted requests stayed in the object store |
| [dependency-audit](bugs/dependency-audit.md) | A second audit of the dependencies, with an old database |
| [digest-key-in-another-case](bugs/digest-key-in-another-case.md) | A statement named one file for frostproof, and another for cosign |
| [digest-search-missed-earlier-records](bugs/digest-search-missed-earlier-records.md) | A search by digest missed the records of earlier releases |
| [distant-gateway-never-caught-up](bugs/distant-gateway-never-caught-up.md) | Under load, a distant gateway never counted as caught up |
| [double-rekey-shrank-the-quorum](bugs/double-rekey-shrank-the-quorum.md) | Re-keying two of five gateways acknowledged requests on two disks |
| [dropped-share-checks](bugs/dropped-share-checks.md) | A coordinator dropped invalid shares unchecked |
| [earlier-backups-were-not-verified](bugs/earlier-backups-were-not-verified.md) | `--verify-all` passed over the damage of an earlier backup |
| [edition-dropped-enrollment](bugs/edition-dropped-enrollment.md) | An edition dropped an enrollment, and stopped its group |
| [edition-kept-no-joined-gateway](bugs/edition-kept-no-joined-gateway.md) | An edition kept only a gateway that had never run |
| [edition-on-full-disks](bugs/edition-on-full-disks.md) | On full disks, an edition and a restart of the leader stopped all reads |
| [edition-signed-again](bugs/edition-signed-again.md) | An edition that was signed again reached only one gateway |
| [edition-without-a-remaining-gateway](bugs/edition-without-a-remaining-gateway.md) | Re-keying a single gateway stopped the service |
| [editions-restarted-every-hook](bugs/editions-restarted-every-hook.md) | Editions for other groups restarted every policy hook |
| [editions-rolled-back-with-the-disk](bugs/editions-rolled-back-with-the-disk.md) | The list of gateways rolled back with `data_dir` |
| [elections-on-slow-links](bugs/elections-on-slow-links.md) | Links of over 700 ms caused elections, and none opened above 1 s |
| [empty-pools-stalled-a-group](bugs/empty-pools-stalled-a-group.md) | Members that kept emptying their pools stopped their group |
| [enlarged-object-aborted-the-gateway](bugs/enlarged-object-aborted-the-gateway.md) | An enlarged object aborted the gateway |
| [enrollment-from-stale-extract](bugs/enrollment-from-stale-extract.md) | A member enrolled from a partitioned gateway's old extract |
| [envelope-false-drops-digest](bugs/envelope-false-drops-digest.md) | `envelope=false` dropped the documented digest fields |
| [event-feed-skipped-events](bugs/event-feed-skipped-events.md) | Followers of the event feed lost events |
| [exclusion-list-exceeded-a-frame](bugs/exclusion-list-exceeded-a-frame.md) | A signer's list of exclusions exceeded a frame (K44) |
| [exclusion-on-stored-answers](bugs/exclusion-on-stored-answers.md) | Stored answers excluded a member for an equivocated round |
| [exclusion-without-enrollment](bugs/exclusion-without-enrollment.md) | An exclusion without an enrollment could not be checked |
| [exit-error-breaks-json-log](bugs/exit-error-breaks-json-log.md) | The last line of a JSON log was plain text |
| [expired-token-keeps-connection](bugs/expired-token-keeps-connection.md) | An expired token protected a connection from eviction |
| [failed-commit-hid-a-full-disk](bugs/failed-commit-hid-a-full-disk.md) | A failed commit did not name the full disk |
| [failed-output](bugs/failed-output.md) | Setup commands aborted on a failed write, and dumped their keys |
| [failed-state-replacement-stopped-the-cluster](bugs/failed-state-replacement-stopped-the-cluster.md) | A gateway that could not replace its state stopped the cluster |
| [failed-write-of-a-fence](bugs/failed-write-of-a-fence.md) | A failed declaration stopped the cluster at a later restart |
| [failover-missed-the-healthy-gateway](bugs/failover-missed-the-healthy-gateway.md) | Retries alternated between two failing gateways |
| [final-answers-that-were-false](bugs/final-answers-that-were-false.md) | Three answers named a false cause |
| [follower-kept-refusals](bugs/follower-kept-refusals.md) | A follower kept the refusals of a corrected edition |
| [foreign-signature-failed-verification](bugs/foreign-signature-failed-verification.md) | Another tool's `.sig` failed `verify` |
| [forged-header-debt](bugs/forged-header-debt.md) | Forged header reports could occupy the leader |
| [fork-joined-its-cluster-during-the-upgrade](bugs/fork-joined-its-cluster-during-the-upgrade.md) | A fork joined its cluster during the upgrade, and a detected one kept serving |
| [fork-merged-into-its-cluster](bugs/fork-merged-into-its-cluster.md) | A first gateway that had led alone after a rollback was merged into its cluster |
| [former-gateway-in-the-evidence-specification](bugs/former-gateway-in-the-evidence-specification.md) | The second checker could not read a manifest with a former gateway |
| [gauges-misled-during-incidents](bugs/gauges-misled-during-incidents.md) | Three gauges misled during an incident |
| [halved-window-starved-a-group](bugs/halved-window-starved-a-group.md) | A group with over 512 KiB pending got no attempt |
| [handovers-for-an-undecided-case](bugs/handovers-for-an-undecided-case.md) | An undecided case changed the leader every second |
| [handovers-without-signers](bugs/handovers-without-signers.md) | Gateways passed the leadership around while no signer was reachable |
| [history-export-missed-members](bugs/history-export-missed-members.md) | A history export missed members that were online |
| [hold-of-a-second-cheater](bugs/hold-of-a-second-cheater.md) | A round's second cheater got a shorter hold |
| [hook-child-processes](bugs/hook-child-processes.md) | A hook's children outlived it, and turned `allow` into a decline |
| [hook-slots-of-one-group](bugs/hook-slots-of-one-group.md) | One group's hung hook took all hook processes |
| [http2-rejection-lost](bugs/http2-rejection-lost.md) | curl lost early rejections over HTTP/2 |
| [hung-gateway-blocked-installed-edition](bugs/hung-gateway-blocked-installed-edition.md) | A hung gateway delayed an edition that was installed by hand |
| [hung-name-resolution](bugs/hung-name-resolution.md) | One unanswered host name stopped the command line |
| [id-token-times](bugs/id-token-times.md) | An expired ID token signed, and one slow clock failed valid ones |
| [idle-connections-block-links](bugs/idle-connections-block-links.md) | Idle connections kept restarted members offline |
| [idle-coordinator-on-a-low-disk](bugs/idle-coordinator-on-a-low-disk.md) | An idle coordinator stopped signing on low disks (K10) |
| [ignored-withdrawal](bugs/ignored-withdrawal.md) | A running signer ignored a withdrawn approval |
| [in-toto-subjects-exhaust-memory](bugs/in-toto-subjects-exhaust-memory.md) | One in-toto statement took 1 GB in every node that parsed it |
| [init-beside-a-store](bugs/init-beside-a-store.md) | `gateway init` accepted a directory with a store |
| [interrupted-cleanup-leaves-payloads](bugs/interrupted-cleanup-leaves-payloads.md) | An interrupted cleanup left a staging directory for ever |
| [issuer-fetch-used-the-wrong-proxy](bugs/issuer-fetch-used-the-wrong-proxy.md) | The fetch of an issuer's keys used the wrong proxy |
| [key-lookup-blocked-a-batch](bugs/key-lookup-blocked-a-batch.md) | One group's failing key look-up timed out a whole batch |
| [large-archived-request-unreadable](bugs/large-archived-request-unreadable.md) | A large archived request could not be read over a slow link |
| [large-bundles-delay-bans](bugs/large-bundles-delay-bans.md) | Large bundles that the leader could not commit delayed the return of bans |
| [large-request-caused-an-election](bugs/large-request-caused-an-election.md) | A request of 8 MiB caused an election |
| [large-requests-were-resent](bugs/large-requests-were-resent.md) | Large requests were resent without end |
| [large-round-counters](bugs/large-round-counters.md) | A round counter that JSON tools change |
| [last-write-of-a-sole-voter](bugs/last-write-of-a-sole-voter.md) | Damage to a sole voter's last write |
| [late-bundle-was-not-returned](bugs/late-bundle-was-not-returned.md) | A bundle that arrived after a restored leader's listing was not returned |
| [late-command-lost-or-changed-its-job](bugs/late-command-lost-or-changed-its-job.md) | A late command lacked its job, or returned it to a replaced rule |
| [late-member-list-accused-the-registry](bugs/late-member-list-accused-the-registry.md) | The history check accused an honest registry, and proved another group's history |
| [leader-with-an-earlier-edition](bugs/leader-with-an-earlier-edition.md) | A leader with an earlier edition stopped all signing |
| [learner-issues-by-its-own-clock](bugs/learner-issues-by-its-own-clock.md) | A learner issued a token's lifetime by its own clock |
| [leaving-voter-blocked-the-election](bugs/leaving-voter-blocked-the-election.md) | A leaving voter blocked the election |
| [limits-weaker-than-the-brief](bugs/limits-weaker-than-the-brief.md) | Documented limits that are weaker than the brief |
| [link-before-its-edition](bugs/link-before-its-edition.md) | A coordinator ignored a signer that connected during a reload |
| [link-identity-dropped-under-overload](bugs/link-identity-dropped-under-overload.md) | An overloaded replica dropped the identity of a new link |
| [link-to-a-backup-hid-its-segments](bugs/link-to-a-backup-hid-its-segments.md) | A symbolic link to a backup hid its segments |
| [list-overloaded-a-slow-uplink](bugs/list-overloaded-a-slow-uplink.md) | `sign --from` overloaded a slow uplink (K48) |
| [local-disk-errors](bugs/local-disk-errors.md) | Local disk errors did not stop a gateway |
| [local-fault-blocks-revocation](bugs/local-fault-blocks-revocation.md) | A signer's own files blocked the edition that revoked a stolen key |
| [log-without-its-newest-segments](bugs/log-without-its-newest-segments.md) | A log without its newest segments looked intact |
| [lookups-consumed-the-signing-timeout](bugs/lookups-consumed-the-signing-timeout.md) | Look-ups consumed the timeout of `sign` |
| [lost-coordinators-used-up-the-attempts](bugs/lost-coordinators-used-up-the-attempts.md) | Lost coordinators used up a request's attempts |
| [lost-disk-under-new-key](bugs/lost-disk-under-new-key.md) | A lost gateway's disk rejoined under a new key |
| [lost-end-of-an-audit-log-verified](bugs/lost-end-of-an-audit-log-verified.md) | The lost end of an audit log verified |
| [lost-headers](bugs/lost-headers.md) | An equivocator escaped when a holder crashed or paused |
| [lost-segment-blocked-a-change-of-store](bugs/lost-segment-blocked-a-change-of-store.md) | A lost segment kept a change of store from ending |
| [lost-segment-ended-every-listing](bugs/lost-segment-ended-every-listing.md) | One lost segment ended every listing |
| [lost-segment-stopped-every-gateway](bugs/lost-segment-stopped-every-gateway.md) | One lost segment stopped every gateway at each start |
| [lost-share-blocked-enrollment](bugs/lost-share-blocked-enrollment.md) | One lost share kept a member out of every later group |
| [lowered-payload-limit](bugs/lowered-payload-limit.md) | A lower payload limit hid cheaters |
| [misleading-group-status](bugs/misleading-group-status.md) | `can_sign` and the coordinators' states were wrong |
| [mistaken-addresses-stopped-the-cluster](bugs/mistaken-addresses-stopped-the-cluster.md) | An edition with mistaken addresses stopped the cluster |
| [mistyped-serial-blocks-withdrawals](bugs/mistyped-serial-blocks-withdrawals.md) | A mistyped serial blocked every later withdrawal |
| [needed-cheater-spoiled-nine-attempts](bugs/needed-cheater-spoiled-nine-attempts.md) | A cheater that thousands of groups needed spoiled up to nine attempts of a request |
| [new-leader-delays-retention](bugs/new-leader-delays-retention.md) | A leader with a new disk delayed retention by a further period |
| [newest-first-starved-a-closed-loop](bugs/newest-first-starved-a-closed-loop.md) | Newest first starved the oldest calls of a closed loop |
| [no-handover-during-an-upgrade](bugs/no-handover-during-an-upgrade.md) | A partition during an upgrade from 0.1.0 stopped all signing |
| [no-test-noticed-a-missing-audit-sync](bugs/no-test-noticed-a-missing-audit-sync.md) | No test noticed a missing sync of the audit log |
| [node-forgot-its-incremental-editions](bugs/node-forgot-its-incremental-editions.md) | A node forgot its incremental editions (K19) |
| [nonce-grace-cut-short](bugs/nonce-grace-cut-short.md) | A short nonce lifetime cut the grace period |
| [object-store-responses-had-no-limit](bugs/object-store-responses-had-no-limit.md) | An object store's errors and listings were read without a limit |
| [object-stores-as-deployed](bugs/object-stores-as-deployed.md) | Archiving failed with common settings of object stores |
| [objection-timeout](bugs/objection-timeout.md) | A member was excluded for an equivocated round |
| [old-incarnation-joins-restored-cluster](bugs/old-incarnation-joins-restored-cluster.md) | A running gateway of the old cluster joined the restored one |
| [old-leader-sent-no-permit](bugs/old-leader-sent-no-permit.md) | Requests waited for permits from a leader of release 0.4.0 |
| [older-plan-reinstated-retired-signer](bugs/older-plan-reinstated-retired-signer.md) | An older plan brought a retired signer back |
| [omitted-gateway-had-joined](bugs/omitted-gateway-had-joined.md) | A sweep omitted a gateway that had joined |
| [one-bit-voided-a-backup-file](bugs/one-bit-voided-a-backup-file.md) | One flipped bit voided a whole backup |
| [one-file-delayed-the-others](bugs/one-file-delayed-the-others.md) | Some files of a `sign` command delayed the others |
| [one-stalled-line-stopped-a-list](bugs/one-stalled-line-stopped-a-list.md) | One stalled line stopped `sign --from -` (K49) |
| [openpgp-rerun-did-not-reattach](bugs/openpgp-rerun-did-not-reattach.md) | An `openpgp` rerun signed a cancelled release |
| [options-dropped-silently](bugs/options-dropped-silently.md) | `verify` and `sign` dropped an option silently |
| [other-parties-openpgp-signatures](bugs/other-parties-openpgp-signatures.md) | A second OpenPGP signature failed `verify`, and a rerun deleted it |
| [outage-of-the-store-read-as-loss](bugs/outage-of-the-store-read-as-loss.md) | An outage of the object store counted as the loss of its objects |
| [output-replaced-a-link](bugs/output-replaced-a-link.md) | A signature replaced /dev/stdout |
| [oversized-bundle](bugs/oversized-bundle.md) | A bundle that fitted no frame |
| [partial-blocks-filled-the-read-ahead](bugs/partial-blocks-filled-the-read-ahead.md) | Partial blocks filled the read-ahead of `sign_in_order` |
| [path-of-a-later-release](bugs/path-of-a-later-release.md) | `manifest publish` stopped at a gateway of 0.1.0 |
| [paused-gateway-confirms-a-stale-time](bugs/paused-gateway-confirms-a-stale-time.md) | A paused gateway backdated cancellations although all clocks were correct |
| [payload-limit-not-undone](bugs/payload-limit-not-undone.md) | Publishing the old settings did not undo `max_payload_bytes` |
| [payloads-readable-in-an-existing-directory](bugs/payloads-readable-in-an-existing-directory.md) | Payloads were readable by all users in an existing `data_dir` |
| [pending-calls-used-all-http2-streams](bugs/pending-calls-used-all-http2-streams.md) | One group's pending calls delayed all other calls of a Rust client (K46) |
| [pending-requests-pinned-the-value-log](bugs/pending-requests-pinned-the-value-log.md) | A few pending requests filled the disk |
| [ping-behind-a-large-case](bugs/ping-behind-a-large-case.md) | A large case on slow links caused endless handovers |
| [piped-input-signed-as-empty](bugs/piped-input-signed-as-empty.md) | `sign` signed the empty document in place of piped input |
| [policy-refusals-opened-the-circuit](bugs/policy-refusals-opened-the-circuit.md) | Policy refusals opened a group's circuit |
| [probes-ignored-requester-and-format](bugs/probes-ignored-requester-and-format.md) | A signable request waited behind another format's backlog |
| [probes-stayed-with-one-coordinator](bugs/probes-stayed-with-one-coordinator.md) | Probes stayed with one coordinator while their group had other traffic |
| [proxy-accepted-any-gateway-name](bugs/proxy-accepted-any-gateway-name.md) | HAProxy checked no gateway's name, and ran as root |
| [proxy-blocks-and-truncates-calls](bugs/proxy-blocks-and-truncates-calls.md) | The HAProxy file blocked, truncated and wrongly repeated calls |
| [proxy-variable-with-white-space](bugs/proxy-variable-with-white-space.md) | The command line ignored a proxy variable with white space |
| [publish-before-added-gateways-start](bugs/publish-before-added-gateways-start.md) | Publishing failed when a cluster grew from one gateway |
| [python-batch-polled-serially](bugs/python-batch-polled-serially.md) | A Python batch polled one request at a time |
| [python-calls-waited-for-token-renewal](bugs/python-calls-waited-for-token-renewal.md) | Python's calls waited for the renewal of a valid token |
| [python-checker-error-read-as-not-proven](bugs/python-checker-error-read-as-not-proven.md) | An error of the Python checker read as `not_proven` |
| [python-client-after-fork](bugs/python-client-after-fork.md) | A forked Python client returned another process's acknowledgement |
| [python-close-corrupted-the-next-file](bugs/python-close-corrupted-the-next-file.md) | A closed Python client read from and wrote to other files |
| [python-ignored-no-proxy-entries](bugs/python-ignored-no-proxy-entries.md) | The Python client ignored entries of `no_proxy` |
| [python-iterator-waited-for-its-input-and-for-stalled-groups](bugs/python-iterator-waited-for-its-input-and-for-stalled-groups.md) | Python's `sign_in_order` waited for its input, and for stalled groups (K32, K21) |
| [python-proxy-variables](bugs/python-proxy-variables.md) | Unrelated proxy variables broke the Python client |
| [python-refused-a-mounted-key](bugs/python-refused-a-mounted-key.md) | The Python client refused a mounted requester key |
| [python-rejects-an-intermediate-authority](bugs/python-rejects-an-intermediate-authority.md) | Python's `ca_file` trusted only self-signed certificates |
| [python-tests-on-other-interpreters](bugs/python-tests-on-other-interpreters.md) | Two Python tests failed on other interpreters |
| [redefined-group-replaces-approval](bugs/redefined-group-replaces-approval.md) | Approving a draft withdrew a running group's terms |
| [refusal-after-an-unknown-publication](bugs/refusal-after-an-unknown-publication.md) | `manifest publish` reported a refusal for an edition that was in effect |
| [refusal-waits-for-member-links](bugs/refusal-waits-for-member-links.md) | A policy refusal waited while no gateway reached the members |
| [refused-edition-took-effect](bugs/refused-edition-took-effect.md) | An edition that got 400 took effect |
| [refused-evidence-publication-left-bundles](bugs/refused-evidence-publication-left-bundles.md) | A refused `evidence publish` left bundles behind |
| [rejected-bundle-blocked-a-new-group](bugs/rejected-bundle-blocked-a-new-group.md) | A rejected bundle blocked a member's new groups after a restore |
| [rejected-group-reported-as-healthy](bugs/rejected-group-reported-as-healthy.md) | A group that no coordinator knew was reported as healthy |
| [rejected-skip-blocks-enrollments](bugs/rejected-skip-blocks-enrollments.md) | A rejected `--skip-group` blocked later enrollments |
| [rejection-after-a-lost-response](bugs/rejection-after-a-lost-response.md) | A request was signed after its final rejection |
| [rekey-beside-a-full-disk](bugs/rekey-beside-a-full-disk.md) | A re-key beside a full disk stopped all commits |
| [relay-to-a-restarted-leader](bugs/relay-to-a-restarted-leader.md) | A leaving voter could make a restarted leader lead again |
| [release-queue-passed-for-a-distant-leader](bugs/release-queue-passed-for-a-distant-leader.md) | A release's own queue passed for a distant leader |
| [remaining-delays](bugs/remaining-delays.md) | Delays that lose nothing |
| [removed-voter-could-not-restart](bugs/removed-voter-could-not-restart.md) | A removed gateway could not restart while it was a voter |
| [reordered-appends](bugs/reordered-appends.md) | The leader reported a reverted log after a link was reset |
| [repeated-handover-to-an-old-follower](bugs/repeated-handover-to-an-old-follower.md) | Leaders kept handing over to a follower of 0.1.0 that could not lead |
| [repeated-rounds-filled-hook-slots](bugs/repeated-rounds-filled-hook-slots.md) | Repeated rounds of denied requests filled their group's hook processes |
| [replaced-file-loses-owner](bugs/replaced-file-loses-owner.md) | `keys import` took `shares.json` from the signer's user |
| [replaced-key-and-an-unlisted-leader](bugs/replaced-key-and-an-unlisted-leader.md) | A replaced key's request was authorized again only if its group accepted the leader |
| [replaced-state-took-the-log-with-it](bugs/replaced-state-took-the-log-with-it.md) | A gateway that replaced its state could lose an acknowledged entry |
| [replaced-voter-accepts-an-unreachable-edition](bugs/replaced-voter-accepts-an-unreachable-edition.md) | A replaced voter accepted an edition that no node could fetch |
| [replaced-voter-followed-a-stolen-key](bugs/replaced-voter-followed-a-stolen-key.md) | A replaced voter kept a stolen key in the lead |
| [replication-suspicions](bugs/replication-suspicions.md) | Suspicions about replication that remain as they are |
| [report-copies-fill-a-slow-link](bugs/report-copies-fill-a-slow-link.md) | Copies of a large report filled a slow link |
| [request-lookup-omitted-subjects](bugs/request-lookup-omitted-subjects.md) | A request's look-up showed the statement's hash as its digest |
| [request-stored-without-its-job](bugs/request-stored-without-its-job.md) | A request was stored without its job |
| [rerun-ignores-its-replacement](bugs/rerun-ignores-its-replacement.md) | A rerun of `--retry-refused` ignored its signed replacement |
| [rerun-reported-a-replaced-refusal](bugs/rerun-reported-a-replaced-refusal.md) | A rerun reported a refusal that had been replaced |
| [rerun-signed-a-damaged-signature-file](bugs/rerun-signed-a-damaged-signature-file.md) | A rerun signed a truncated signature file |
| [restart-after-replaced-program](bugs/restart-after-replaced-program.md) | A node whose program was replaced could not execute itself again |
| [restart-during-a-rekey](bugs/restart-during-a-rekey.md) | A restart during a re-key stopped three gateways |
| [restart-synced-every-segment](bugs/restart-synced-every-segment.md) | A gateway's start synced every segment |
| [restarted-coordinator-lacks-signers](bugs/restarted-coordinator-lacks-signers.md) | A restarted coordinator lacked signers for 8 s (K11) |
| [restore-as-root](bugs/restore-as-root.md) | A restore by root left files that the gateway could not use |
| [restore-changed-a-bundle](bugs/restore-changed-a-bundle.md) | A restore gave an exclusion another bundle |
| [restore-committed-an-unpublished-build](bugs/restore-committed-an-unpublished-build.md) | A restore committed a build that was never published |
| [restore-copied-a-running-gateway](bugs/restore-copied-a-running-gateway.md) | A restore copied a running gateway's directory |
| [restore-killed-between-renames](bugs/restore-killed-between-renames.md) | A restore that was killed between its renames left no log |
| [restore-loses-enrollments](bugs/restore-loses-enrollments.md) | A restore lost enrollments |
| [restore-of-an-incomplete-disk](bugs/restore-of-an-incomplete-disk.md) | `restore` accepted a disk that had lost its log |
| [restore-omitted-a-damaged-object](bugs/restore-omitted-a-damaged-object.md) | A restore omitted a damaged object and reported success |
| [restore-refuses-damaged-record](bugs/restore-refuses-damaged-record.md) | `restore` refused a directory for a record that it replaces |
| [restore-under-an-earlier-edition](bugs/restore-under-an-earlier-edition.md) | A restore undid the editions after its backup |
| [restore-without-a-witness-admitted-a-stolen-key](bugs/restore-without-a-witness-admitted-a-stolen-key.md) | A restore that reached no witness made a stolen key a voter |
| [restored-cluster-shared-its-objects](bugs/restored-cluster-shared-its-objects.md) | The original's retention deleted a restored cluster's objects |
| [restored-process-reused-nonces](bugs/restored-process-reused-nonces.md) | A restored process checkpoint reused nonces |
| [resumed-follower-was-briefly-ready](bugs/resumed-follower-was-briefly-ready.md) | A resumed follower was briefly ready without a leader |
| [resumed-gateway-trusts-old-readings](bugs/resumed-gateway-trusts-old-readings.md) | A gateway that resumed from a suspension confirmed an early finish time |
| [retention-and-wrong-clocks](bugs/retention-and-wrong-clocks.md) | One wrong clock deleted finished requests on all gateways |
| [retention-drops-group-binding](bugs/retention-drops-group-binding.md) | Retention deleted the binding of a group that only 0.1.0 had used |
| [retention-hides-a-replacement](bugs/retention-hides-a-replacement.md) | Retention hid a replacement from `sign --retry-refused` |
| [retired-group-enrolled-unseen](bugs/retired-group-enrolled-unseen.md) | `manifest enroll` accepted a retired group unseen |
| [retired-requester-left-requests-pending](bugs/retired-requester-left-requests-pending.md) | Requests of a retired client key stayed pending for a day |
| [retired-signer-misses-its-edition](bugs/retired-signer-misses-its-edition.md) | A retired signer does not receive the edition that retires it |
| [retirement-without-its-successor](bugs/retirement-without-its-successor.md) | An edition retired a group and left out its successor |
| [retirements-stopped-groups-unnoticed](bugs/retirements-stopped-groups-unnoticed.md) | Retirements stopped a group, and every check passed |
| [retry-joins-earlier-hook-runs](bugs/retry-joins-earlier-hook-runs.md) | A retry was refused by the hook runs of an earlier request |
| [retry-refused-and-cancellation](bugs/retry-refused-and-cancellation.md) | `sign --retry-refused` undid a cancellation, or was ignored |
| [retry-replaces-its-own-refusal](bugs/retry-replaces-its-own-refusal.md) | `sign --retry-refused` replaced its own refusals |
| [returned-segment-kept-a-stale-index](bugs/returned-segment-kept-a-stale-index.md) | A returned audit segment kept the index of a shorter one |
| [revocation-reported-as-failure](bugs/revocation-reported-as-failure.md) | `tokens revoke` reported a failure for its own revocation |
| [revoked-token-calls-in-progress](bugs/revoked-token-calls-in-progress.md) | Calls in progress outlived the revocation of their token |
| [revoked-token-lists-later-requests](bugs/revoked-token-lists-later-requests.md) | A revoked token listed requests that were submitted after its revocation |
| [rollback-after-the-raise-discarded-the-logs](bugs/rollback-after-the-raise-discarded-the-logs.md) | Going back to 0.3.0 after the raise discarded the logs |
| [rollback-to-0-1-discarded-the-log](bugs/rollback-to-0-1-discarded-the-log.md) | Going back to 0.1.0 just after the raise discarded the log |
| [rollback-with-memory-went-unnoticed](bugs/rollback-with-memory-went-unnoticed.md) | A rollback of the gateways with their memory went unnoticed |
| [rolled-back-signer-looked-intact](bugs/rolled-back-signer-looked-intact.md) | A signer whose whole disk went back looked intact |
| [rule-change-replaced-a-job-proof](bugs/rule-change-replaced-a-job-proof.md) | A change of a publisher's rule replaced a job's proof |
| [saturated-signer-disk](bugs/saturated-signer-disk.md) | A saturated signer disk failed the fault check (K31) |
| [scrub-dropped-the-run-of-a-closed-segment](bugs/scrub-dropped-the-run-of-a-closed-segment.md) | The scrub dropped the ids of closed segments |
| [searches-gave-false-answers](bugs/searches-gave-false-answers.md) | Searches listed nothing, or everything, without an error |
| [second-header-behind-large-cases](bugs/second-header-behind-large-cases.md) | A second header waited for the checks of large cases |
| [second-restore-hid-a-rollback](bugs/second-restore-hid-a-rollback.md) | A second restore hid a signer's rollback, and returned records stayed lost |
| [second-snapshot-after-a-transfer](bugs/second-snapshot-after-a-transfer.md) | A gateway that had just installed a snapshot downloaded another |
| [segment-copy-looped-on-a-small-disk](bugs/segment-copy-looped-on-a-small-disk.md) | A gateway without room for a snapshot's segments downloaded the state forever |
| [setup-lock-in-the-data-directory](bugs/setup-lock-in-the-data-directory.md) | Setup commands waited for a running signer |
| [setup-token-valid-at-another-registry](bugs/setup-token-valid-at-another-registry.md) | A member's setup token worked at another registry |
| [shared-hook-queries-are-not-preempted](bugs/shared-hook-queries-are-not-preempted.md) | Hung hook queries that two coordinators shared were not preempted |
| [shares-after-the-last-flush](bugs/shares-after-the-last-flush.md) | A stopping signer sent shares that its audit log did not count |
| [shares-lost-with-a-coordinator](bugs/shares-lost-with-a-coordinator.md) | A killed coordinator takes its unreported shares with it |
| [sighup-ends-self-restart](bugs/sighup-ends-self-restart.md) | A SIGHUP terminated a node that was restarting itself |
| [sign-wrote-bundles-that-cosign-rejects](bugs/sign-wrote-bundles-that-cosign-rejects.md) | `sign` succeeded with a bundle that cosign rejects |
| [signature-option-replaced-keys](bugs/signature-option-replaced-keys.md) | `sign --signature` replaced key files |
| [signer-start-grows-with-history](bugs/signer-start-grows-with-history.md) | A signer's start grew with its history |
| [sigterm-lost-in-self-restart](bugs/sigterm-lost-in-self-restart.md) | A SIGTERM was lost when a node restarted itself |
| [silently-lost-http2-connection](bugs/silently-lost-http2-connection.md) | The Rust client kept a silently lost connection for 20 s |
| [simulator-search-after-the-fixes](bugs/simulator-search-after-the-fixes.md) | Seven simulator seeds failed the stricter count of spoiled attempts |
| [skipped-group-kept-its-approval](bugs/skipped-group-kept-its-approval.md) | A group that was reported as declined kept its approval |
| [slow-bundle-fetch](bugs/slow-bundle-fetch.md) | A restarted signer on a slow link never became ready |
| [slow-connection-never-opened](bugs/slow-connection-never-opened.md) | The Rust client never opened a connection that takes over 3 s |
| [slow-denials-never-refused](bugs/slow-denials-never-refused.md) | Slow hooks never got a request refused |
| [slow-followers-grew-logs](bugs/slow-followers-grew-logs.md) | One slow follower made a log grow without bound |
| [slow-links-between-gateways](bugs/slow-links-between-gateways.md) | A round trip of 400 ms between gateways failed every call |
| [slow-releases-in-a-region-loss](bugs/slow-releases-in-a-region-loss.md) | Releases took 4 to 5 s while the client's region was lost |
| [slow-signer-disk](bugs/slow-signer-disk.md) | A member with a slow disk stalled its groups |
| [slow-uploads-exceed-memory-budget](bugs/slow-uploads-exceed-memory-budget.md) | Slow uploads held five times their charged memory |
| [slow-verification-ended-the-operators-link](bugs/slow-verification-ended-the-operators-link.md) | A slow verification failed every backup |
| [sole-voter-fetched-the-common-log](bugs/sole-voter-fetched-the-common-log.md) | A sole voter fetched its learner's whole log at each start |
| [spaces-around-an-idempotency-key](bugs/spaces-around-an-idempotency-key.md) | One idempotency key named two requests |
| [stale-gateway-misreports-groups](bugs/stale-gateway-misreports-groups.md) | A stale gateway served a wrong key, or denied a group that had signed |
| [stale-policy-declines](bugs/stale-policy-declines.md) | A withdrawn policy decline refused a request |
| [stale-segment-replaced-its-archive](bugs/stale-segment-replaced-its-archive.md) | A stale audit segment replaced its complete archive |
| [stalled-group-blocked-a-batch](bugs/stalled-group-blocked-a-batch.md) | A stalled group kept a batch from submitting another group's requests |
| [stalled-groups-filled-coordinators](bugs/stalled-groups-filled-coordinators.md) | Stalled groups filled the coordinators |
| [stalled-stream-closes-connection](bugs/stalled-stream-closes-connection.md) | One stalled HTTP/2 stream closed its whole connection |
| [status-mixes-backfill-into-waits](bugs/status-mixes-backfill-into-waits.md) | The status showed a backfill's waits as the releases' |
| [status-showed-uncommitted-voters](bugs/status-showed-uncommitted-voters.md) | The status showed a removal before it was durable |
| [stolen-gateway-key-was-trusted](bugs/stolen-gateway-key-was-trusted.md) | A stolen gateway key was refused in only one direction |
| [stolen-key-signed-before-its-edition](bugs/stolen-key-signed-before-its-edition.md) | A stolen key's request was signed after the gateways had revoked the key |
| [stopping-coordinator-dropped-evidence](bugs/stopping-coordinator-dropped-evidence.md) | A stopping coordinator dropped the invalid shares that it held |
| [store-error-reported-as-pending](bugs/store-error-reported-as-pending.md) | A wait reported a store error as `pending` |
| [store-suspicions](bugs/store-suspicions.md) | Suspicions about the store that did not reproduce |
| [stuck-groups-block-admission](bugs/stuck-groups-block-admission.md) | Stuck groups made healthy groups get 429 |
| [stuck-groups-limit-healthy-releases](bugs/stuck-groups-limit-healthy-releases.md) | Stuck groups limited a healthy group's release (K36, part of K16) |
| [suspicion-outlasted-a-valid-share](bugs/suspicion-outlasted-a-valid-share.md) | A suspect stayed omitted after its share had proven valid |
| [syncs-that-outlast-the-lease](bugs/syncs-that-outlast-the-lease.md) | A member whose fsync took 5 s nearly stopped its groups (K9) |
| [test-damaged-a-value-that-was-still-buffered](bugs/test-damaged-a-value-that-was-still-buffered.md) | A test damaged a value that the gateway still had in memory |
| [timeout-hid-an-untrusted-certificate](bugs/timeout-hid-an-untrusted-certificate.md) | A timeout hid an untrusted certificate |
| [token-expiry-during-sign-exited-as-failed](bugs/token-expiry-during-sign-exited-as-failed.md) | A token that expired during `sign` gave exit status 1 |
| [token-lease-outlasted-a-suspension](bugs/token-lease-outlasted-a-suspension.md) | A resumed gateway accepted a revoked token |
| [token-lifetime-from-a-wrong-clock](bugs/token-lifetime-from-a-wrong-clock.md) | One wrong clock prolonged a token |
| [token-sent-to-a-plaintext-proxy](bugs/token-sent-to-a-plaintext-proxy.md) | A token reached `HTTP_PROXY` in clear text |
| [torn-index-journal](bugs/torn-index-journal.md) | A torn write of the index journal prevented every start |
| [transcript-windows](bugs/transcript-windows.md) | Large proofs held back small ones |
| [tuf-signer-requested-from-another-key](bugs/tuf-signer-requested-from-another-key.md) | The TUF signer had the wrong group sign |
| [two-checks-exempted-too-much](bugs/two-checks-exempted-too-much.md) | Two checks exempted more than their cause required |
| [two-editions-of-one-serial](bugs/two-editions-of-one-serial.md) | Two editions of one serial were reported as loaded |
| [uncommitted-serial-stopped-a-sole-voter](bugs/uncommitted-serial-stopped-a-sole-voter.md) | A notice of an uncommitted serial stopped a healthy sole voter |
| [undone-removal-stopped-the-gateway](bugs/undone-removal-stopped-the-gateway.md) | Undoing a removal stopped the gateway |
| [unknown-query-ignored](bugs/unknown-query-ignored.md) | Calls without parameters ignored their query |
| [unlisted-gateway-failed-part-of-a-release](bugs/unlisted-gateway-failed-part-of-a-release.md) | A gateway that its group does not list failed part of a release |
| [unread-http2-bodies](bugs/unread-http2-bodies.md) | Unread HTTP/2 bodies were outside the memory budgets |
| [unrecorded-edition-blocks-restart](bugs/unrecorded-edition-blocks-restart.md) | An edition without its records blocked a restart |
| [unsaved-edition-counted-as-loaded](bugs/unsaved-edition-counted-as-loaded.md) | An unsaved edition counted as loaded |
| [upgrade-on-a-full-disk](bugs/upgrade-on-a-full-disk.md) | An upgraded node did not start on a full disk |
| [uploads-exceeded-response-limit](bugs/uploads-exceeded-response-limit.md) | Large uploads failed every online build |
| [uploads-on-a-slow-uplink](bugs/uploads-on-a-slow-uplink.md) | The clients aborted their own uploads |
| [uploads-stayed-on-a-hung-gateway](bugs/uploads-stayed-on-a-hung-gateway.md) | Uploads stayed on a hung gateway |
| [uri-subject-passes-name-policy](bugs/uri-subject-passes-name-policy.md) | A subject name that reads as a URI passed `name_patterns` |
| [valid-id-tokens-were-rejected](bugs/valid-id-tokens-were-rejected.md) | Valid ID tokens got 401 |
| [verifications-grew-with-the-group](bugs/verifications-grew-with-the-group.md) | Share verifications could pass 10,000 a second in large groups |
| [verify-rejected-valid-attestations](bugs/verify-rejected-valid-attestations.md) | `verify` rejected valid attestations |
| [verify-skipped-an-altered-cleartext](bugs/verify-skipped-an-altered-cleartext.md) | `verify` skipped an altered cleartext signature |
| [voter-missed-an-addition](bugs/voter-missed-an-addition.md) | A voter that missed an addition refused the added gateways |
| [waiting-bundles-delayed-the-others](bugs/waiting-bundles-delayed-the-others.md) | A bundle that the leader could not commit delayed the return of all others |
| [whole-manifest-blocks-extract](bugs/whole-manifest-blocks-extract.md) | A signer that once had the whole manifest could not start with its extract |
| [wildcard-in-a-pattern-scheme](bugs/wildcard-in-a-pattern-scheme.md) | A wildcard in the scheme made a URI pattern match no URI |
| [winner-handed-over-as-slow](bugs/winner-handed-over-as-slow.md) | The winner of an election handed over as slow |
| [withdrawal-not-recorded](bugs/withdrawal-not-recorded.md) | A withdrawal beside an invalid record was never recorded |
