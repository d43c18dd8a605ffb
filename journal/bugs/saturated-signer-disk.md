# A saturated signer disk failed the fault check (K31)

**Found by** the project's fault check, [on 14 machines](../decisions/power-loss-check.md).

**Symptom.** With 30 signers on one disk of 50 operations/s, the groups that needed them waited up to 7.5 s. The limit is 3 s.

**Cause.** A slow member gets further attempts, and each of their headers needed a sync of the header file. Each signer also synced a checkpoint every second, saved the bundles of exclusions, and now and then extended its log.

**Fix.** A share waits for one sync, that of the audit log, and a slow disk defers all others. [The decision](../decisions/one-sync-for-a-batch.md) has the design, the figures and the cost.

**Tests.** `further_attempts_sync_only_the_log_until_they_are_a_replay` and `slow_sync_of_a_checkpoint_defers_the_next_one` count a real signer's syncs.
`share_leaves_only_after_the_sync_of_its_record` now also fails if a header is not durable, and the simulator's crashes now drop every header that no sync was asked for.
