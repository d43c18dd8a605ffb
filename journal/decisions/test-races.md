# Finding races in tests with injected delays

**Problem.** Editions and checkpoints follow a cluster's readiness by some 100 ms, so a test can depend on either order without saying so. One such test had failed under load.

**Options.** Repetition found nothing: 94 runs of the affected cluster tests passed on a saturated machine. So a temporary build slept at each asynchronous step,
for a time that an environment variable gave. One run then shows a dependency. The sleeps are not in the product, since each is one line.

| delayed step | delay | test runs | failed |
| --- | --- | --- | --- |
| The commit of the first edition, in `installed_editions.rs` | 3 s | 318 | 1, the offer |
| The test itself, after the cluster's first readiness | 1.5 s | 318 | 0 |
| Each load of an edition, and each checkpoint | 0.3 to 1 s | 267 | 2, the offer |
| Each checkpoint | 2.5 s | 13 | 1, the restore |

- **The offer.** A gateway that had not yet loaded its first edition from the log got a peer's offer of it, and logged a failure. It now ignores the offer. With the same delays, 36 of 36 runs pass.
- **The restore.** A restore exceeds the old cluster's term only if a witness has one of its checkpoints. The test now waits for those.
- **The failure under load.** After a reported rollback, the third gateway exits too if its read barrier precedes the others' exits. The test restarted two, which then waited for the third.
  Always restarting all three would be simpler, but would omit the case in which the third keeps running and must not let the others in. So the test restarts it only if it exits.

**A wrong guess.** Tests that stop a gateway right after the start seemed to race with the raise of the command version. A new cluster has the latest one from its first entry.
