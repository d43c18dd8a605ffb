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

## Random delays in every thread

**Problem.** Two submissions were refused, each for one test of 1,900 that had passed twice before.

**Options.** Plain repetition found one failure in about 42,000 runs, at load averages of 100 to 250. Random delays found five tests in about 21,000.
A preloaded library slept at `fsync`, `rename`, `open`, socket calls and futex wake-ups: up to 15 ms in a third of the threads, rarely up to 400 ms in any, and in a second variant up to 150 ms before one `fsync` in eight.
It needs no change of the build, and it stretches every window, not only the suspected ones. Reading about 5,000 lines of tests found none of the six.

| test | failed before | cause | fix | failed after |
| --- | --- | --- | --- | --- |
| `short_fork_without_term_ids_does_not_rejoin` | 2 of 20, with delays | The fork must reuse its peers' log ids. An election whose writes take over 50 ms is repeated in a higher term. | `fork_in_the_same_term` | 0 of 89 |
| `long_fork_without_term_ids_is_not_copied` | 3 of 44, with delays | The same, or the peers elected a leader before they stopped. | The same | 0 of 84 |
| `fork_is_not_copied_from_a_replica_that_has_its_state_from_a_snapshot` | 1 of 74, with delays | The status shows new voters before their entry is durable. After a crash, the joint membership needed the removed replica. | A commit before the crash | 0 of 172 |
| `equivocation_flood_scenario_leaves_one_proof_and_no_case` | 1 of 5 with delays, and 1 of 80 of a shortened scenario | The flood waited for a dispatch. Presumably a round in progress caused the ban first. | Any input starts the flood | 0 of 80, shortened |
| `signer_crashes_at_each_step` | 1 of 12, without delays | The signer's old process could take the armed crash, which its restart then hid. Inferred from the logs. | Kill, arm, start | 0 of 30 |
| `transfer_that_outlasts_the_log_limit_needs_no_second_snapshot` | 1 of 4, with delays | The product: a follower took a snapshot although the pinned log had the entries. | It fetches the entries first | 0 of 54 |

Runs of each test, on average: 50 of the 1,010 that take under 0.3 s, 20 of the 338 under 2 s, 11 of the 311 longer ones, and 12 of the 221 end-to-end tests.
The upgrade check passed 17 times, the guides 230 times, and the Python client's scripted tests 90 times. The models of the boot gate were not repeated.
The counts are too small to show that a rate near 1% has fallen. Those fixes rest on their causes.

**What a fork does when the terms differ.** The first two failures raised the question. A sole voter was rolled back to before its cluster grew, committed three commands without a witness, and then got the later list. Each of 56 variants ran once.

| term ids | higher term | the fork | applied state afterwards |
| --- | --- | --- | --- |
| yes | either | restarted or running | One side refuses the other, and no replica has commands of both (28 of 28). |
| no | the cluster's, and both have commands in one term | restarted or running | The peers refuse. |
| no | the cluster's | restarted | It refuses if its applied state was persisted. Otherwise the cluster's log replaces its commands, and all agree. |
| no | the cluster's | running | **It follows the cluster, and keeps its own commands beside the cluster's later ones.** Every gate is open. |
| no | the fork's | restarted or running | The peers refuse if their applied state was persisted. **Otherwise they copy the fork and lose their own commands.** |

So until all gateways are upgraded from 0.3.0, such a rollback is not only undetected, but can mix the two histories. This is not fixed, and the tests cover only equal terms.
Two attempts at an expected-to-fail test of the mixed state were not deterministic. Without delays it arose in 80 of 100 runs with restarted peers, and in 64 of 100 with running ones.
The outcome depends on which side reaches the other first. With running peers, a replica stopped on a gap in its log in 88 of 200 runs, half of them with delays. In the one log that was read, the fork had won an election, and two replicas stopped.

## A race that only an idle machine showed

The Prometheus test killed one gateway of three, restarted another, and waited for the alerts of a cluster without a leader. It failed once, in a full run on an idle machine.
Since the restart marker, such a gateway waits for its dead peer only if it stopped within about 20 ms of it, which the test happened to achieve. The test now empties that gateway's disk, so it must wait.
The test of a restart beside a wiped gateway had the same order, although it was not seen to fail. It now stops the restarting gateway first.
