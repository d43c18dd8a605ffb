# The journal

One entry for each key decision, with its options, figures and failures.

| entry | subject |
| --- | --- |
| [acceptance](acceptance.md) | Acceptance as one state machine |
| [adversary-testing](adversary-testing.md) | Testing against adversaries |
| [approvals](approvals.md) | Members approve requesters and formats |
| [arithmetic](arithmetic.md) | Arithmetic of the signing path |
| [audit-headers-and-archives](audit-headers-and-archives.md) | One sync per share, longer header windows, and compressed audit segments |
| [audit-log](audit-log.md) | The signer's audit log |
| [backfill-at-the-gateway](backfill-at-the-gateway.md) | Backfill at the gateway |
| [backfill-window](backfill-window.md) | One window for backfill |
| [backup-and-restore](backup-and-restore.md) | Backup, restore and a full disk |
| [ban-dismissal](ban-dismissal.md) | A ban dismisses all of its coordinator's cases |
| [baseline](baseline.md) | The baseline |
| [batch-arithmetic](batch-arithmetic.md) | Arithmetic for batches, and for processors without IFMA |
| [batching](batching.md) | Batching |
| [boot-gate](boot-gate.md) | The boot gate |
| [bound-rounds](bound-rounds.md) | An exclusion waited for members that could not object |
| [canonical-encoding](canonical-encoding.md) | Canonical encoding and the bundle file |
| [case-contents](case-contents.md) | A case carries only the accused envelope |
| [ci-time](ci-time.md) | The time of CI |
| [client-hedging](client-hedging.md) | Hedging in the clients |
| [client-retries](client-retries.md) | Retries in the client and in `frostproof sign` |
| [clients-across-regions](clients-across-regions.md) | Clients across regions |
| [commit-batching](commit-batching.md) | What a commit costs, and when to start one |
| [coordinator-batches](coordinator-batches.md) | Classes and batches in the coordinator |
| [coordinator-cpu](coordinator-cpu.md) | The coordinator's CPU time |
| [coordinator-rebuild](coordinator-rebuild.md) | Rebuilding the coordinator |
| [coordinator-rounds](coordinator-rounds.md) | One round trip or two |
| [coordinator-stragglers](coordinator-stragglers.md) | Stragglers: a timeout, or several signing sets |
| [covering-by-risk](covering-by-risk.md) | Covering by measured risk, and where the slowest requests wait |
| [covering-sets](covering-sets.md) | Covering sets in place of predicting stragglers |
| [cpu-per-signature](cpu-per-signature.md) | CPU per signature |
| [datagram-copies](datagram-copies.md) | Lossy links: copies as datagrams |
| [degraded-regions](degraded-regions.md) | Where a lost or degraded region's time went |
| [design-review](design-review.md) | Design review before release 0.1 |
| [development-clusters](development-clusters.md) | Ports and process lifetime of development clusters |
| [dialing](dialing.md) | Dialing without name servers |
| [editions-in-the-log](editions-in-the-log.md) | Editions of the manifest are committed to the log |
| [elections-at-saturation](elections-at-saturation.md) | Why saturated gateways hold elections |
| [event-feed](event-feed.md) | The event feed |
| [exclusion-delay](exclusion-delay.md) | The time from an invalid share to its exclusion |
| [failed-fsync](failed-fsync.md) | Recovery after a failed fsync |
| [failure-detection](failure-detection.md) | Noticing a failed or slow leader |
| [fault-testing](fault-testing.md) | Testing faults on real processes |
| [final-cancellation](final-cancellation.md) | A cancellation is final |
| [formats](formats.md) | Signature formats |
| [forwarding](forwarding.md) | Forwarding in place of moving the leader |
| [fuzzing](fuzzing.md) | Fuzzing |
| [gateway-cpu](gateway-cpu.md) | The gateways' CPU time, and the leader's task |
| [gateway-dispatch](gateway-dispatch.md) | Choosing a coordinator |
| [gateway-failover](gateway-failover.md) | The gateway's part in a fast failover |
| [gateway-flow-control](gateway-flow-control.md) | One queue, credits and a circuit breaker at the gateway |
| [gateway-store](gateway-store.md) | The layout of the applied state |
| [gateway-capacity](gateway-capacity.md) | What limits the rate |
| [gateway-memory](gateway-memory.md) | A gateway's memory under overload |
| [gateway-threads](gateway-threads.md) | The gateway's threads |
| [group-binding](group-binding.md) | Binding a group id to its descriptor |
| [group-history](group-history.md) | Proving a group's history from its members' lists |
| [header-resend](header-resend.md) | Headers that signers resend to a new leader |
| [header-windows](header-windows.md) | The leader's header windows at 20,000 signatures a second |
| [hints](hints.md) | Hints from the coordinator |
| [http-api](http-api.md) | The HTTP API: where requests are admitted, and how tokens are revoked |
| [incremental-editions](incremental-editions.md) | An edition costs its change |
| [independent-check](independent-check.md) | The independent check on separate machines |
| [interface-timings](interface-timings.md) | Timings of the commands and the single calls |
| [lab-measurement](lab-measurement.md) | Measuring a cluster from the machine that runs it |
| [large-commands](large-commands.md) | Large commands in the log |
| [large-payload-backlog](large-payload-backlog.md) | A backlog of large payloads |
| [large-releases](large-releases.md) | Large releases and other groups |
| [lasting-path-changes](lasting-path-changes.md) | Timeouts after a path has become longer for good |
| [leader-batches](leader-batches.md) | Batches, classes and distances at the leader |
| [leader-placement](leader-placement.md) | Placing the leader |
| [leader-task](leader-task.md) | The leader's task |
| [learners-before-the-edition](learners-before-the-edition.md) | Learners come before the edition |
| [log-engine](log-engine.md) | The Raft log and the commit path |
| [long-history](long-history.md) | A history of 20 million requests |
| [manifest-delivery](manifest-delivery.md) | Delivering manifests |
| [manifest-validation](manifest-validation.md) | Validating 60,000 verifying shares |
| [many-machines](many-machines.md) | Tens of machines, and 1,000 |
| [mass-restarts](mass-restarts.md) | Restarts of coordinators and signers |
| [membership](membership.md) | Changing the gateways |
| [move-and-repair-of-segments](move-and-repair-of-segments.md) | The speed of the move into segments, and commands that wait for a repair |
| [nonce-commitments](nonce-commitments.md) | The library for nonce commitments |
| [nonce-pools](nonce-pools.md) | Where a signer keeps its nonces |
| [one-commit-at-a-time](one-commit-at-a-time.md) | One commit at a time |
| [openpgp-and-minisign](openpgp-and-minisign.md) | OpenPGP and minisign |
| [operations](operations.md) | The console, metrics and backups |
| [outcomes-name-their-sequence](outcomes-name-their-sequence.md) | Outcomes name their request's sequence |
| [overload](overload.md) | Overload |
| [partial-enrollment](partial-enrollment.md) | A group starts before all members have enrolled |
| [performance-of-0.1.0](performance-of-0.1.0.md) | Performance of release 0.1.0 |
| [performance-of-0.2.0](performance-of-0.2.0.md) | Performance of release 0.2.0 on one machine |
| [provisioning](provisioning.md) | From key packages to a manifest |
| [proxy](proxy.md) | Failover for callers that do not hedge |
| [recovery-times](recovery-times.md) | Recovery after partitions and restarts |
| [refused-links](refused-links.md) | Links below version 3 are refused |
| [region-and-bulk-scenarios](region-and-bulk-scenarios.md) | Scenarios for regions and for a catalogue |
| [lossy-links](lossy-links.md) | Lossy links: jitter looked like queueing |
| [release-timeline](release-timeline.md) | The timeline of a release, and the slowest single requests |
| [restart-marker](restart-marker.md) | A process restart beside dead peers |
| [retry-feedback](retry-feedback.md) | Timeouts that follow the queueing |
| [restart-beside-a-dead-peer](restart-beside-a-dead-peer.md) | Restarting while a peer is dead |
| [returned-evidence](returned-evidence.md) | Exclusions that a restore loses |
| [rfc-9591](rfc-9591.md) | Departures from RFC 9591 |
| [roles-and-trust](roles-and-trust.md) | Three roles, and what passes through whom |
| [scale-failures](scale-failures.md) | Failures that appear only at scale |
| [scripts-after-the-control-plane](scripts-after-the-control-plane.md) | The fault scripts after the move into the log |
| [search](search.md) | Search by digest, name, requester and time |
| [second-checker](second-checker.md) | A second checker from the specification alone |
| [segments](segments.md) | Finished requests become segments |
| [self-check](self-check.md) | What the self-check reads |
| [share-judge](share-judge.md) | The share judge |
| [share-verifications](share-verifications.md) | Share verifications per exclusion |
| [shared-stalls](shared-stalls.md) | Stalls: extra attempts, slow exclusions and waits of 1.2 s |
| [signed-headers-between-gateways](signed-headers-between-gateways.md) | Signed headers between gateways |
| [signer-batches](signer-batches.md) | A signer's quanta, classes and workers |
| [signer-cpu](signer-cpu.md) | The signer's CPU time |
| [isolation](isolation.md) | Withheld large packages, the stall after an outage, T17 and T10 |
| [isolation-profiles](isolation-profiles.md) | Where one group's burst delays the others |
| [signer-memory](signer-memory.md) | A signer's memory during a backfill |
| [signers-in-three-regimes](signers-in-three-regimes.md) | What a share costs: sparse, under Zipf traffic, and in bulk |
| [stock-tools](stock-tools.md) | How git, rpm, cosign and python-tuf call frostproof |
| [streaming-a-catalogue](streaming-a-catalogue.md) | Streaming a catalogue |
| [three-regions-on-separate-machines](three-regions-on-separate-machines.md) | Three regions on separate machines |
| [token-lease](token-lease.md) | Confirming a token without a lease |
| [tracing-a-token](tracing-a-token.md) | Tracing a leaked token |
| [trusted-publishers](trusted-publishers.md) | A CI job's own identity |
| [unapproved-requesters](unapproved-requesters.md) | An unapproved requester and its group's circuit |
| [unknown-is-not-zero](unknown-is-not-zero.md) | The status says what it does not know |
| [signer-fairness](signer-fairness.md) | Sharing a signer among coordinators and groups |
| [signer-policy](signer-policy.md) | Which declines are signed |
| [signer-regression](signer-regression.md) | Why the signers cost more than in 0.1.0 |
| [signer-scheduling](signer-scheduling.md) | Threads and wake-ups in the signer |
| [simulator](simulator.md) | The deterministic simulator |
| [specification-review](specification-review.md) | The code against its sources |
| [stall-diagnosis](stall-diagnosis.md) | Showing a stall |
| [store-cpu](store-cpu.md) | The store's CPU time, and a filter of request ids |
| [strict-signature-rule](strict-signature-rule.md) | One strict Ed25519 rule |
| [test-races](test-races.md) | Finding races in tests with injected delays |
| [test-strictness](test-strictness.md) | Do the tests fail without their fixes? |
| [time-in-the-log](time-in-the-log.md) | Time is in the log |
| [token-authority](token-authority.md) | Where a token's authority is decided |
| [transport](transport.md) | Links between nodes |
| [upgrade](upgrade.md) | Upgrading a running 0.1.0 |
| [value-log](value-log.md) | Requests leave the LSM tree |
| [what-backfill-delays](what-backfill-delays.md) | What backfill delays |
| [where-the-time-goes-after-tuning](where-the-time-goes-after-tuning.md) | Where the time goes after the second tuning |
| [where-the-time-goes-with-batches](where-the-time-goes-with-batches.md) | Where the time goes with batches and classes |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes at full size |
| [witnesses](witnesses.md) | Signers and coordinators witness the log |
| [zone-loss-on-many-machines](zone-loss-on-many-machines.md) | The zone-loss wave on 400 and 500 machines, with a profile |
| [zone-loss-on-one-machine](zone-loss-on-one-machine.md) | Zone loss on one machine |
| [zone-loss-on-separate-machines](zone-loss-on-separate-machines.md) | Zone loss on separate machines |
| [zone-return](zone-return.md) | The return of a zone, and of a restarted gateway |

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.

| entry | subject |
| --- | --- |
| [abandoned-lists-block-gateway](abandoned-lists-block-gateway.md) | Abandoned list calls blocked other tokens for minutes |
| [accusations-lost-with-a-leader](accusations-lost-with-a-leader.md) | A leader change discarded a case's accusations |
| [acknowledged-request-reported-as-rejected](acknowledged-request-reported-as-rejected.md) | An acknowledged request was reported as rejected |
| [added-gateway-refused-its-edition](added-gateway-refused-its-edition.md) | A gateway that was added to a single one refused the edition that listed it |
| [admission-counts-replays](admission-counts-replays.md) | Replays and just-committed requests counted against admission |
| [alerts-miss-or-invent-faults](alerts-miss-or-invent-faults.md) | Alerts and counters missed faults, and one alert invented one |
| [already-signed-but-not-verifiable](already-signed-but-not-verifiable.md) | `sign` kept signature files that stock verifiers reject |
| [announcement-of-a-lower-term](announcement-of-a-lower-term.md) | A restored leader's announcement was lost |
| [api-memory-outside-budgets](api-memory-outside-budgets.md) | The API held gigabytes outside its budgets |
| [apply-backlog-deadlock](apply-backlog-deadlock.md) | A restarted follower never applied its backlog |
| [approve-beside-an-unsaved-edition](approve-beside-an-unsaved-edition.md) | `manifest approve` read an earlier edition than the signer ran |
| [approve-restores-withdrawn-term](approve-restores-withdrawn-term.md) | `approve` restored a withdrawn term |
| [archived-segment-returned-after-a-kill](archived-segment-returned-after-a-kill.md) | An archived segment returned after a kill |
| [arguments-skipped-by-name](arguments-skipped-by-name.md) | `sign` and `verify` skipped files by name alone |
| [attempts-across-coordinators](attempts-across-coordinators.md) | A cheater spoiled ten attempts of one request |
| [audit-damage-as-torn-write](audit-damage-as-torn-write.md) | A zeroed sector in the audit log passed as a torn write |
| [audit-log-quota](audit-log-quota.md) | A coordinator could fill a signer's disk |
| [audit-search-of-incomplete-names](audit-search-of-incomplete-names.md) | `audit search --name` missed subjects after the 16th |
| [audit-second-requester](audit-second-requester.md) | The audit log omitted a statement's second requester |
| [backend-specific-fault-test](backend-specific-fault-test.md) | A fault test failed on processors without AVX-512 IFMA |
| [backfill-starved-in-its-group](backfill-starved-in-its-group.md) | A backfill request waited for its group's whole backlog |
| [backup-staging](backup-staging.md) | A backup exposed all payloads to other users |
| [batched-heartbeats-stopped-dispatches](batched-heartbeats-stopped-dispatches.md) | Batched heartbeats stopped every repeated dispatch |
| [blocked-log-pipe](blocked-log-pipe.md) | A blocked log pipe stopped all signing |
| [body-buffer-copies](body-buffer-copies.md) | A large body's earlier buffers stayed resident |
| [browser-tests-fail-during-elections](browser-tests-fail-during-elections.md) | End-to-end tests that failed now and then |
| [browser-tests-hid-server-errors](browser-tests-hid-server-errors.md) | The browser tests hid server errors |
| [byte-order-mark-inside-a-pem-file](byte-order-mark-inside-a-pem-file.md) | A byte order mark inside a PEM file hid a certificate |
| [cancel-stopped-at-its-first-error](cancel-stopped-at-its-first-error.md) | `cancel` stopped at its first error |
| [cancellation-readmits-a-cheater](cancellation-readmits-a-cheater.md) | A cancelled dispatch let a known cheater spoil further attempts |
| [case-behind-dead-links](case-behind-dead-links.md) | A leader that was cut off from the signers held its cases |
| [case-burst-on-connect](case-burst-on-connect.md) | A connecting signer got all open cases at once |
| [cases-after-a-ban](cases-after-a-ban.md) | A ban dismissed the cases of correct rounds |
| [cases-starved-rounds](cases-starved-rounds.md) | Cases and bundles delayed the rounds of other groups |
| [changed-requester-key](changed-requester-key.md) | Nodes loaded an edition that changed or deleted a requester's key |
| [chown-under-the-systemd-filter](chown-under-the-systemd-filter.md) | A redundant `fchown` blocked editions and imports |
| [clock-jump-refusals](clock-jump-refusals.md) | A short jump of the leader's clock refused a stalled group's backlog |
| [closed-standard-error](closed-standard-error.md) | Client commands aborted when standard error was closed |
| [concurrent-calls-missed-the-listed-gateway](concurrent-calls-missed-the-listed-gateway.md) | Concurrent calls missed the gateway that their group lists |
| [concurrent-imports](concurrent-imports.md) | Overlapping imports lost a secret share |
| [concurrent-journal-fsync](concurrent-journal-fsync.md) | The store could report a state as durable after a failed fsync |
| [concurrent-uploads](concurrent-uploads.md) | Overlapping uploads lost a public share |
| [console-keeps-old-requests](console-keeps-old-requests.md) | The console showed requests as pending after they had finished |
| [console-misreports-recovery](console-misreports-recovery.md) | The console misreported groups while gateways recovered |
| [correction-at-a-replaced-voter](correction-at-a-replaced-voter.md) | A correction that was published at a replaced voter reached no other node |
| [cosign-reads-only-sha256](cosign-reads-only-sha256.md) | cosign rejected an envelope with another digest than SHA-256 |
| [current-names-a-partial-generation](current-names-a-partial-generation.md) | A wrong `CURRENT` could select a partial generation |
| [cursor-reveals-other-groups](cursor-reveals-other-groups.md) | A cursor revealed other groups' release labels |
| [damaged-index-files](damaged-index-files.md) | A damaged index was served as a complete store |
| [declaration-during-a-change](declaration-during-a-change.md) | `declare-lost` during a membership change |
| [declaration-raced-with-probes](declaration-raced-with-probes.md) | Declaring a former name lost on a peer stopped the re-keyed gateway |
| [declined-group-counted-as-unapproved](declined-group-counted-as-unapproved.md) | A declined group counted as waiting for approval |
| [declined-groups-and-withdrawn-terms](declined-groups-and-withdrawn-terms.md) | Later commands undid an operator's refusal |
| [deleted-request-answers-for-its-successor](deleted-request-answers-for-its-successor.md) | A deleted request answered for the next one with its key |
| [dependency-audit](dependency-audit.md) | A second audit of the dependencies, with an old database |
| [distant-gateway-never-caught-up](distant-gateway-never-caught-up.md) | Under load, a distant gateway never counted as caught up |
| [double-rekey-shrank-the-quorum](double-rekey-shrank-the-quorum.md) | Re-keying two of five gateways acknowledged requests on two disks |
| [dropped-share-checks](dropped-share-checks.md) | A coordinator dropped invalid shares unchecked |
| [edition-kept-no-joined-gateway](edition-kept-no-joined-gateway.md) | An edition kept only a gateway that had never run |
| [edition-on-full-disks](edition-on-full-disks.md) | On full disks, an edition and a restart of the leader stopped all reads |
| [edition-signed-again](edition-signed-again.md) | An edition that was signed again reached only one gateway |
| [edition-without-a-remaining-gateway](edition-without-a-remaining-gateway.md) | Re-keying a single gateway stopped the service |
| [editions-rolled-back-with-the-disk](editions-rolled-back-with-the-disk.md) | The list of gateways rolled back with `data_dir` |
| [elections-on-slow-links](elections-on-slow-links.md) | Links of over 700 ms caused elections, and none opened above 1 s |
| [empty-pools-stalled-a-group](empty-pools-stalled-a-group.md) | Members that kept emptying their pools stopped their group |
| [envelope-false-drops-digest](envelope-false-drops-digest.md) | `envelope=false` dropped the documented digest fields |
| [exclusion-on-stored-answers](exclusion-on-stored-answers.md) | Stored answers excluded a member for an equivocated round |
| [exclusion-without-enrollment](exclusion-without-enrollment.md) | An exclusion without an enrollment could not be checked |
| [exit-error-breaks-json-log](exit-error-breaks-json-log.md) | The last line of a JSON log was plain text |
| [expired-token-keeps-connection](expired-token-keeps-connection.md) | An expired token protected a connection from eviction |
| [failed-output](failed-output.md) | Setup commands aborted on a failed write, and dumped their keys |
| [failed-write-of-a-fence](failed-write-of-a-fence.md) | A failed declaration stopped the cluster at a later restart |
| [failover-missed-the-healthy-gateway](failover-missed-the-healthy-gateway.md) | Retries alternated between two failing gateways |
| [follower-kept-refusals](follower-kept-refusals.md) | A follower kept the refusals of a corrected edition |
| [foreign-signature-failed-verification](foreign-signature-failed-verification.md) | Another tool's `.sig` failed `verify` |
| [forged-header-debt](forged-header-debt.md) | Forged header reports could occupy the leader |
| [fork-merged-into-its-cluster](fork-merged-into-its-cluster.md) | A first gateway that had led alone after a rollback was merged into its cluster |
| [former-gateway-in-the-evidence-specification](former-gateway-in-the-evidence-specification.md) | The second checker could not read a manifest with a former gateway |
| [halved-window-starved-a-group](halved-window-starved-a-group.md) | A group with over 512 KiB pending got no attempt |
| [handovers-for-an-undecided-case](handovers-for-an-undecided-case.md) | An undecided case changed the leader every second |
| [handovers-without-signers](handovers-without-signers.md) | Gateways passed the leadership around while no signer was reachable |
| [hold-of-a-second-cheater](hold-of-a-second-cheater.md) | A round's second cheater got a shorter hold |
| [hook-child-processes](hook-child-processes.md) | A hook's children outlived it, and turned `allow` into a decline |
| [hook-slots-of-one-group](hook-slots-of-one-group.md) | One group's hung hook took all hook processes |
| [http2-rejection-lost](http2-rejection-lost.md) | curl lost early rejections over HTTP/2 |
| [hung-name-resolution](hung-name-resolution.md) | One unanswered host name stopped the command line |
| [idle-connections-block-links](idle-connections-block-links.md) | Idle connections kept restarted members offline |
| [ignored-withdrawal](ignored-withdrawal.md) | A running signer ignored a withdrawn approval |
| [init-beside-a-store](init-beside-a-store.md) | `gateway init` accepted a directory with a store |
| [interrupted-cleanup-leaves-payloads](interrupted-cleanup-leaves-payloads.md) | An interrupted cleanup left a staging directory for ever |
| [key-lookup-blocked-a-batch](key-lookup-blocked-a-batch.md) | One group's failing key look-up timed out a whole batch |
| [large-bundles-delay-bans](large-bundles-delay-bans.md) | Large bundles that the leader could not commit delayed the return of bans |
| [large-request-caused-an-election](large-request-caused-an-election.md) | A request of 8 MiB caused an election |
| [large-requests-were-resent](large-requests-were-resent.md) | Large requests were resent without end |
| [large-round-counters](large-round-counters.md) | A round counter that JSON tools change |
| [last-write-of-a-sole-voter](last-write-of-a-sole-voter.md) | Damage to a sole voter's last write |
| [late-bundle-was-not-returned](late-bundle-was-not-returned.md) | A bundle that arrived after a restored leader's listing was not returned |
| [leader-with-an-earlier-edition](leader-with-an-earlier-edition.md) | A leader with an earlier edition stopped all signing |
| [learner-issues-by-its-own-clock](learner-issues-by-its-own-clock.md) | A learner issued a token's lifetime by its own clock |
| [leaving-voter-blocked-the-election](leaving-voter-blocked-the-election.md) | A leaving voter blocked the election |
| [limits-weaker-than-the-brief](limits-weaker-than-the-brief.md) | Documented limits that are weaker than the brief |
| [link-before-its-edition](link-before-its-edition.md) | A coordinator ignored a signer that connected during a reload |
| [link-identity-dropped-under-overload](link-identity-dropped-under-overload.md) | An overloaded replica dropped the identity of a new link |
| [local-disk-errors](local-disk-errors.md) | Local disk errors did not stop a gateway |
| [local-fault-blocks-revocation](local-fault-blocks-revocation.md) | A signer's own files blocked the edition that revoked a stolen key |
| [log-without-its-newest-segments](log-without-its-newest-segments.md) | A log without its newest segments looked intact |
| [lookups-consumed-the-signing-timeout](lookups-consumed-the-signing-timeout.md) | Look-ups consumed the timeout of `sign` |
| [lost-disk-under-new-key](lost-disk-under-new-key.md) | A lost gateway's disk rejoined under a new key |
| [lost-headers](lost-headers.md) | An equivocator escaped when a holder crashed or paused |
| [lowered-payload-limit](lowered-payload-limit.md) | A lower payload limit hid cheaters |
| [misleading-group-status](misleading-group-status.md) | `can_sign` and the coordinators' states were wrong |
| [mistaken-addresses-stopped-the-cluster](mistaken-addresses-stopped-the-cluster.md) | An edition with mistaken addresses stopped the cluster |
| [mistyped-serial-blocks-withdrawals](mistyped-serial-blocks-withdrawals.md) | A mistyped serial blocked every later withdrawal |
| [new-leader-delays-retention](new-leader-delays-retention.md) | A leader with a new disk delayed retention by a further period |
| [no-handover-during-an-upgrade](no-handover-during-an-upgrade.md) | A partition during an upgrade from 0.1.0 stopped all signing |
| [nonce-grace-cut-short](nonce-grace-cut-short.md) | A short nonce lifetime cut the grace period |
| [objection-timeout](objection-timeout.md) | A member was excluded for an equivocated round |
| [old-incarnation-joins-restored-cluster](old-incarnation-joins-restored-cluster.md) | A running gateway of the old cluster joined the restored one |
| [omitted-gateway-had-joined](omitted-gateway-had-joined.md) | A sweep omitted a gateway that had joined |
| [one-file-delayed-the-others](one-file-delayed-the-others.md) | Some files of a `sign` command delayed the others |
| [openpgp-rerun-did-not-reattach](openpgp-rerun-did-not-reattach.md) | An `openpgp` rerun signed a cancelled release |
| [options-dropped-silently](options-dropped-silently.md) | `verify` and `sign` dropped an option silently |
| [other-parties-openpgp-signatures](other-parties-openpgp-signatures.md) | A second OpenPGP signature failed `verify`, and a rerun deleted it |
| [oversized-bundle](oversized-bundle.md) | A bundle that fitted no frame |
| [path-of-a-later-release](path-of-a-later-release.md) | `manifest publish` stopped at a gateway of 0.1.0 |
| [paused-gateway-confirms-a-stale-time](paused-gateway-confirms-a-stale-time.md) | A paused gateway backdated cancellations although all clocks were correct |
| [payload-limit-not-undone](payload-limit-not-undone.md) | Publishing the old settings did not undo `max_payload_bytes` |
| [ping-behind-a-large-case](ping-behind-a-large-case.md) | A large case on slow links caused endless handovers |
| [piped-input-signed-as-empty](piped-input-signed-as-empty.md) | `sign` signed the empty document in place of piped input |
| [policy-refusals-opened-the-circuit](policy-refusals-opened-the-circuit.md) | Policy refusals opened a group's circuit |
| [probes-ignored-requester-and-format](probes-ignored-requester-and-format.md) | A signable request waited behind another format's backlog |
| [probes-stayed-with-one-coordinator](probes-stayed-with-one-coordinator.md) | Probes stayed with one coordinator while their group had other traffic |
| [proxy-blocks-and-truncates-calls](proxy-blocks-and-truncates-calls.md) | The HAProxy file blocked, truncated and wrongly repeated calls |
| [proxy-variable-with-white-space](proxy-variable-with-white-space.md) | The command line ignored a proxy variable with white space |
| [publish-before-added-gateways-start](publish-before-added-gateways-start.md) | Publishing failed when a cluster grew from one gateway |
| [python-batch-polled-serially](python-batch-polled-serially.md) | A Python batch polled one request at a time |
| [python-checker-error-read-as-not-proven](python-checker-error-read-as-not-proven.md) | An error of the Python checker read as `not_proven` |
| [python-client-after-fork](python-client-after-fork.md) | A forked Python client returned another process's acknowledgement |
| [python-close-corrupted-the-next-file](python-close-corrupted-the-next-file.md) | A closed Python client read from and wrote to other files |
| [python-ignored-no-proxy-entries](python-ignored-no-proxy-entries.md) | The Python client ignored entries of `no_proxy` |
| [python-proxy-variables](python-proxy-variables.md) | Unrelated proxy variables broke the Python client |
| [python-refused-a-mounted-key](python-refused-a-mounted-key.md) | The Python client refused a mounted requester key |
| [python-rejects-an-intermediate-authority](python-rejects-an-intermediate-authority.md) | Python's `ca_file` trusted only self-signed certificates |
| [python-tests-on-other-interpreters](python-tests-on-other-interpreters.md) | Two Python tests failed on other interpreters |
| [redefined-group-replaces-approval](redefined-group-replaces-approval.md) | Approving a draft withdrew a running group's terms |
| [refusal-after-an-unknown-publication](refusal-after-an-unknown-publication.md) | `manifest publish` reported a refusal for an edition that was in effect |
| [refusal-waits-for-member-links](refusal-waits-for-member-links.md) | A policy refusal waited while no gateway reached the members |
| [refused-edition-took-effect](refused-edition-took-effect.md) | An edition that got 400 took effect |
| [rejected-group-reported-as-healthy](rejected-group-reported-as-healthy.md) | A group that no coordinator knew was reported as healthy |
| [rejected-skip-blocks-enrollments](rejected-skip-blocks-enrollments.md) | A rejected `--skip-group` blocked later enrollments |
| [rejection-after-a-lost-response](rejection-after-a-lost-response.md) | A request was signed after its final rejection |
| [rekey-beside-a-full-disk](rekey-beside-a-full-disk.md) | A re-key beside a full disk stopped all commits |
| [relay-to-a-restarted-leader](relay-to-a-restarted-leader.md) | A leaving voter could make a restarted leader lead again |
| [remaining-delays](remaining-delays.md) | Delays that lose nothing |
| [removed-voter-could-not-restart](removed-voter-could-not-restart.md) | A removed gateway could not restart while it was a voter |
| [reordered-appends](reordered-appends.md) | The leader reported a reverted log after a link was reset |
| [repeated-handover-to-an-old-follower](repeated-handover-to-an-old-follower.md) | Leaders kept handing over to a follower of 0.1.0 that could not lead |
| [repeated-rounds-filled-hook-slots](repeated-rounds-filled-hook-slots.md) | Repeated rounds of denied requests filled their group's hook processes |
| [replaced-file-loses-owner](replaced-file-loses-owner.md) | `keys import` took `shares.json` from the signer's user |
| [replaced-key-and-an-unlisted-leader](replaced-key-and-an-unlisted-leader.md) | A replaced key's request was authorized again only if its group accepted the leader |
| [replaced-voter-accepts-an-unreachable-edition](replaced-voter-accepts-an-unreachable-edition.md) | A replaced voter accepted an edition that no node could fetch |
| [replaced-voter-followed-a-stolen-key](replaced-voter-followed-a-stolen-key.md) | A replaced voter kept a stolen key in the lead |
| [replication-suspicions](replication-suspicions.md) | Suspicions about replication that remain as they are |
| [report-copies-fill-a-slow-link](report-copies-fill-a-slow-link.md) | Copies of a large report filled a slow link |
| [rerun-ignores-its-replacement](rerun-ignores-its-replacement.md) | A rerun of `--retry-refused` ignored its signed replacement |
| [rerun-signed-a-damaged-signature-file](rerun-signed-a-damaged-signature-file.md) | A rerun signed a truncated signature file |
| [restart-after-replaced-program](restart-after-replaced-program.md) | A node whose program was replaced could not execute itself again |
| [restart-during-a-rekey](restart-during-a-rekey.md) | A restart during a re-key stopped three gateways |
| [restore-as-root](restore-as-root.md) | A restore by root left files that the gateway could not use |
| [restore-killed-between-renames](restore-killed-between-renames.md) | A restore that was killed between its renames left no log |
| [restore-loses-enrollments](restore-loses-enrollments.md) | A restore lost enrollments |
| [restore-of-an-incomplete-disk](restore-of-an-incomplete-disk.md) | `restore` accepted a disk that had lost its log |
| [restore-refuses-damaged-record](restore-refuses-damaged-record.md) | `restore` refused a directory for a record that it replaces |
| [restore-under-an-earlier-edition](restore-under-an-earlier-edition.md) | A restore undid the editions after its backup |
| [resumed-gateway-trusts-old-readings](resumed-gateway-trusts-old-readings.md) | A gateway that resumed from a suspension confirmed an early finish time |
| [retention-and-wrong-clocks](retention-and-wrong-clocks.md) | One wrong clock deleted finished requests on all gateways |
| [retention-drops-group-binding](retention-drops-group-binding.md) | Retention deleted the binding of a group that only 0.1.0 had used |
| [retention-hides-a-replacement](retention-hides-a-replacement.md) | Retention hid a replacement from `sign --retry-refused` |
| [retired-group-enrolled-unseen](retired-group-enrolled-unseen.md) | `manifest enroll` accepted a retired group unseen |
| [retired-requester-left-requests-pending](retired-requester-left-requests-pending.md) | Requests of a retired client key stayed pending for a day |
| [retired-signer-misses-its-edition](retired-signer-misses-its-edition.md) | A retired signer does not receive the edition that retires it |
| [retirement-without-its-successor](retirement-without-its-successor.md) | An edition retired a group and left out its successor |
| [retry-joins-earlier-hook-runs](retry-joins-earlier-hook-runs.md) | A retry was refused by the hook runs of an earlier request |
| [retry-refused-and-cancellation](retry-refused-and-cancellation.md) | `sign --retry-refused` undid a cancellation, or was ignored |
| [retry-replaces-its-own-refusal](retry-replaces-its-own-refusal.md) | `sign --retry-refused` replaced its own refusals |
| [revocation-reported-as-failure](revocation-reported-as-failure.md) | `tokens revoke` reported a failure for its own revocation |
| [revoked-token-calls-in-progress](revoked-token-calls-in-progress.md) | Calls in progress outlived the revocation of their token |
| [rollback-to-0-1-discarded-the-log](rollback-to-0-1-discarded-the-log.md) | Going back to 0.1.0 just after the raise discarded the log |
| [second-header-behind-large-cases](second-header-behind-large-cases.md) | A second header waited for the checks of large cases |
| [setup-lock-in-the-data-directory](setup-lock-in-the-data-directory.md) | Setup commands waited for a running signer |
| [shared-hook-queries-are-not-preempted](shared-hook-queries-are-not-preempted.md) | Hung hook queries that two coordinators shared were not preempted |
| [shares-after-the-last-flush](shares-after-the-last-flush.md) | A stopping signer sent shares that its audit log did not count |
| [shares-lost-with-a-coordinator](shares-lost-with-a-coordinator.md) | A killed coordinator takes its unreported shares with it |
| [sighup-ends-self-restart](sighup-ends-self-restart.md) | A SIGHUP terminated a node that was restarting itself |
| [sigterm-lost-in-self-restart](sigterm-lost-in-self-restart.md) | A SIGTERM was lost when a node restarted itself |
| [silently-lost-http2-connection](silently-lost-http2-connection.md) | The Rust client kept a silently lost connection for 20 s |
| [simulator-search-after-the-fixes](simulator-search-after-the-fixes.md) | Seven simulator seeds failed the stricter count of spoiled attempts |
| [skipped-group-kept-its-approval](skipped-group-kept-its-approval.md) | A group that was reported as declined kept its approval |
| [slow-bundle-fetch](slow-bundle-fetch.md) | A restarted signer on a slow link never became ready |
| [slow-connection-never-opened](slow-connection-never-opened.md) | The Rust client never opened a connection that takes over 3 s |
| [slow-denials-never-refused](slow-denials-never-refused.md) | Slow hooks never got a request refused |
| [slow-followers-grew-logs](slow-followers-grew-logs.md) | One slow follower made a log grow without bound |
| [slow-links-between-gateways](slow-links-between-gateways.md) | A round trip of 400 ms between gateways failed every call |
| [slow-releases-in-a-region-loss](slow-releases-in-a-region-loss.md) | Releases took 4 to 5 s while the client's region was lost |
| [slow-signer-disk](slow-signer-disk.md) | A member with a slow disk stalled its groups |
| [slow-uploads-exceed-memory-budget](slow-uploads-exceed-memory-budget.md) | Slow uploads held five times their charged memory |
| [sole-voter-fetched-the-common-log](sole-voter-fetched-the-common-log.md) | A sole voter fetched its learner's whole log at each start |
| [spaces-around-an-idempotency-key](spaces-around-an-idempotency-key.md) | One idempotency key named two requests |
| [stale-gateway-misreports-groups](stale-gateway-misreports-groups.md) | A stale gateway served a wrong key, or denied a group that had signed |
| [stale-policy-declines](stale-policy-declines.md) | A withdrawn policy decline refused a request |
| [stalled-group-blocked-a-batch](stalled-group-blocked-a-batch.md) | A stalled group kept a batch from submitting another group's requests |
| [stalled-groups-filled-coordinators](stalled-groups-filled-coordinators.md) | Stalled groups filled the coordinators |
| [stalled-stream-closes-connection](stalled-stream-closes-connection.md) | One stalled HTTP/2 stream closed its whole connection |
| [stolen-gateway-key-was-trusted](stolen-gateway-key-was-trusted.md) | A stolen gateway key was refused in only one direction |
| [store-error-reported-as-pending](store-error-reported-as-pending.md) | A wait reported a store error as `pending` |
| [store-suspicions](store-suspicions.md) | Suspicions about the store that did not reproduce |
| [stuck-groups-block-admission](stuck-groups-block-admission.md) | Stuck groups made healthy groups get 429 |
| [timeout-hid-an-untrusted-certificate](timeout-hid-an-untrusted-certificate.md) | A timeout hid an untrusted certificate |
| [token-lease-outlasted-a-suspension](token-lease-outlasted-a-suspension.md) | A resumed gateway accepted a revoked token |
| [token-lifetime-from-a-wrong-clock](token-lifetime-from-a-wrong-clock.md) | One wrong clock prolonged a token |
| [token-sent-to-a-plaintext-proxy](token-sent-to-a-plaintext-proxy.md) | A token reached `HTTP_PROXY` in clear text |
| [torn-index-journal](torn-index-journal.md) | A torn write of the index journal prevented every start |
| [transcript-windows](transcript-windows.md) | Large proofs held back small ones |
| [two-editions-of-one-serial](two-editions-of-one-serial.md) | Two editions of one serial were reported as loaded |
| [uncommitted-serial-stopped-a-sole-voter](uncommitted-serial-stopped-a-sole-voter.md) | A notice of an uncommitted serial stopped a healthy sole voter |
| [undone-removal-stopped-the-gateway](undone-removal-stopped-the-gateway.md) | Undoing a removal stopped the gateway |
| [unknown-query-ignored](unknown-query-ignored.md) | Calls without parameters ignored their query |
| [unlisted-gateway-failed-part-of-a-release](unlisted-gateway-failed-part-of-a-release.md) | A gateway that its group does not list failed part of a release |
| [unread-http2-bodies](unread-http2-bodies.md) | Unread HTTP/2 bodies were outside the memory budgets |
| [unrecorded-edition-blocks-restart](unrecorded-edition-blocks-restart.md) | An edition without its records blocked a restart |
| [unsaved-edition-counted-as-loaded](unsaved-edition-counted-as-loaded.md) | An unsaved edition counted as loaded |
| [upgrade-on-a-full-disk](upgrade-on-a-full-disk.md) | An upgraded node did not start on a full disk |
| [uploads-on-a-slow-uplink](uploads-on-a-slow-uplink.md) | The clients aborted their own uploads |
| [uploads-stayed-on-a-hung-gateway](uploads-stayed-on-a-hung-gateway.md) | Uploads stayed on a hung gateway |
| [uri-subject-passes-name-policy](uri-subject-passes-name-policy.md) | A subject name that reads as a URI passed `name_patterns` |
| [verify-rejected-valid-attestations](verify-rejected-valid-attestations.md) | `verify` rejected valid attestations |
| [verify-skipped-an-altered-cleartext](verify-skipped-an-altered-cleartext.md) | `verify` skipped an altered cleartext signature |
| [voter-missed-an-addition](voter-missed-an-addition.md) | A voter that missed an addition refused the added gateways |
| [waiting-bundles-delayed-the-others](waiting-bundles-delayed-the-others.md) | A bundle that the leader could not commit delayed the return of all others |
| [whole-manifest-blocks-extract](whole-manifest-blocks-extract.md) | A signer that once had the whole manifest could not start with its extract |
| [wildcard-in-a-pattern-scheme](wildcard-in-a-pattern-scheme.md) | A wildcard in the scheme made a URI pattern match no URI |
| [winner-handed-over-as-slow](winner-handed-over-as-slow.md) | The winner of an election handed over as slow |
| [withdrawal-not-recorded](withdrawal-not-recorded.md) | A withdrawal beside an invalid record was never recorded |
