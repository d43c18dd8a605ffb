# The journal

One entry for each key decision, with its options, figures and failures.

| entry | subject |
| --- | --- |
| [acceptance](acceptance.md) | Acceptance as one state machine |
| [adversary-testing](adversary-testing.md) | Testing against adversaries |
| [approvals](approvals.md) | Members approve requesters and formats |
| [arithmetic](arithmetic.md) | Arithmetic of the signing path |
| [audit-log](audit-log.md) | The signer's audit log |
| [backup-and-restore](backup-and-restore.md) | Backup, restore and a full disk |
| [ban-dismissal](ban-dismissal.md) | A ban dismisses all of its coordinator's cases |
| [baseline](baseline.md) | The baseline |
| [batching](batching.md) | Batching |
| [boot-gate](boot-gate.md) | The boot gate |
| [canonical-encoding](canonical-encoding.md) | Canonical encoding and the bundle file |
| [case-contents](case-contents.md) | A case carries only the accused envelope |
| [client-hedging](client-hedging.md) | Hedging in the clients |
| [client-retries](client-retries.md) | Retries in the client and in `frostproof sign` |
| [commit-batching](commit-batching.md) | What a commit costs, and when to start one |
| [coordinator-cpu](coordinator-cpu.md) | The coordinator's CPU time |
| [coordinator-rebuild](coordinator-rebuild.md) | Rebuilding the coordinator |
| [coordinator-rounds](coordinator-rounds.md) | One round trip or two |
| [coordinator-stragglers](coordinator-stragglers.md) | Stragglers: a timeout, or several signing sets |
| [covering-by-risk](covering-by-risk.md) | Covering by measured risk, and where the slowest requests wait |
| [covering-sets](covering-sets.md) | Covering sets in place of predicting stragglers |
| [cpu-per-signature](cpu-per-signature.md) | CPU per signature |
| [design-review](design-review.md) | Design review before release 0.1 |
| [development-clusters](development-clusters.md) | Ports and process lifetime of development clusters |
| [exclusion-delay](exclusion-delay.md) | The time from an invalid share to its exclusion |
| [failed-fsync](failed-fsync.md) | Recovery after a failed fsync |
| [failure-detection](failure-detection.md) | Noticing a failed or slow leader |
| [fault-testing](fault-testing.md) | Testing faults on real processes |
| [formats](formats.md) | Signature formats |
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
| [header-resend](header-resend.md) | Headers that signers resend to a new leader |
| [http-api](http-api.md) | The HTTP API: where requests are admitted, and how tokens are revoked |
| [independent-check](independent-check.md) | The independent check on separate machines |
| [interface-timings](interface-timings.md) | Timings of the commands and the single calls |
| [lab-measurement](lab-measurement.md) | Measuring a cluster from the machine that runs it |
| [large-commands](large-commands.md) | Large commands in the log |
| [large-payload-backlog](large-payload-backlog.md) | A backlog of large payloads |
| [large-releases](large-releases.md) | Large releases and other groups |
| [leader-task](leader-task.md) | The leader's task |
| [log-engine](log-engine.md) | The Raft log and the commit path |
| [long-history](long-history.md) | A history of 20 million requests |
| [manifest-delivery](manifest-delivery.md) | Delivering manifests |
| [manifest-validation](manifest-validation.md) | Validating 60,000 verifying shares |
| [many-machines](many-machines.md) | Tens of machines, and 1,000 |
| [membership](membership.md) | Changing the gateways |
| [nonce-pools](nonce-pools.md) | Where a signer keeps its nonces |
| [openpgp-and-minisign](openpgp-and-minisign.md) | OpenPGP and minisign |
| [operations](operations.md) | The console, metrics and backups |
| [overload](overload.md) | Overload |
| [performance-of-0.1.0](performance-of-0.1.0.md) | Performance of release 0.1.0 |
| [performance-of-0.2.0](performance-of-0.2.0.md) | Performance of release 0.2.0 on one machine |
| [provisioning](provisioning.md) | From key packages to a manifest |
| [proxy](proxy.md) | Failover for callers that do not hedge |
| [recovery-times](recovery-times.md) | Recovery after partitions and restarts |
| [lossy-links](lossy-links.md) | Lossy links: jitter looked like queueing |
| [retry-feedback](retry-feedback.md) | Timeouts that follow the queueing |
| [restart-beside-a-dead-peer](restart-beside-a-dead-peer.md) | Restarting while a peer is dead |
| [returned-evidence](returned-evidence.md) | Exclusions that a restore loses |
| [rfc-9591](rfc-9591.md) | Departures from RFC 9591 |
| [roles-and-trust](roles-and-trust.md) | Three roles, and what passes through whom |
| [scale-failures](scale-failures.md) | Failures that appear only at scale |
| [second-checker](second-checker.md) | A second checker from the specification alone |
| [self-check](self-check.md) | What the self-check reads |
| [share-judge](share-judge.md) | The share judge |
| [share-verifications](share-verifications.md) | Share verifications per exclusion |
| [signer-cpu](signer-cpu.md) | The signer's CPU time |
| [isolation](isolation.md) | Withheld large packages, the stall after an outage, T17 and T10 |
| [isolation-profiles](isolation-profiles.md) | Where one group's burst delays the others |
| [unapproved-requesters](unapproved-requesters.md) | An unapproved requester and its group's circuit |
| [signer-fairness](signer-fairness.md) | Sharing a signer among coordinators and groups |
| [signer-policy](signer-policy.md) | Which declines are signed |
| [signer-regression](signer-regression.md) | Why the signers cost more than in 0.1.0 |
| [signer-scheduling](signer-scheduling.md) | Threads and wake-ups in the signer |
| [simulator](simulator.md) | The deterministic simulator |
| [specification-review](specification-review.md) | The code against its sources |
| [stall-diagnosis](stall-diagnosis.md) | Showing a stall |
| [store-cpu](store-cpu.md) | The store's CPU time, and a filter of request ids |
| [strict-signature-rule](strict-signature-rule.md) | One strict Ed25519 rule |
| [test-strictness](test-strictness.md) | Do the tests fail without their fixes? |
| [token-authority](token-authority.md) | Where a token's authority is decided |
| [transport](transport.md) | Links between nodes |
| [upgrade](upgrade.md) | Upgrading a running 0.1.0 |
| [value-log](value-log.md) | Requests leave the LSM tree |
| [zone-loss-on-many-machines](zone-loss-on-many-machines.md) | The zone-loss wave on 400 and 500 machines, with a profile |
| [zone-loss-on-one-machine](zone-loss-on-one-machine.md) | Zone loss on one machine |
| [zone-loss-on-separate-machines](zone-loss-on-separate-machines.md) | Zone loss on separate machines |
| [zone-return](zone-return.md) | The return of a zone, and of a restarted gateway |
