# The time of CI

**Problem.** `.ci/run` took 22 minutes on 32 cores. It ran 67 test programs in series, called `cargo test` six times, and then built two earlier releases in the
same target directory.

**Changes.** The figures are from a machine that other builds kept at a load of 60 to 90, so no change was timed alone.

| change | figure |
| --- | --- |
| cargo-nextest runs the tests of all programs side by side. | The 1,472 tests take 1,690 s in sum, and ended after 178 s. The longest takes 98 s. |
| The Rust tests, the tests with outside tools, the Python tests and the upgrade check run side by side. | Each takes 150 to 205 s, and all four 205 s. |
| Clippy, the tools' installation and the previous release's build run beside the workspace's build. | The workspace's own crates take 25 CPU minutes, and 120 s along their longest chain. |
| 17 small test programs are merged into others. | Not measured. |
| Only 0.3.0 is built, and it stays among the outside tools. | A second run on one machine builds no release. |

**Not chosen.**

- *One target directory for the previous release and the workspace.* It saves one build of the dependencies, but cargo's lock puts the builds in series, the two versions must
  differ, and the old programs overwrite those that the tests run.
- *Tests that start while the other builds still run.* It would save some seconds, and make fault tests compete with the compiler.
- *Merging every test program.* `store`'s `sync_order` replaces `fsync` for its whole process. Two of `node`'s tests spawn a child, which under `cargo test` would hold another test's file lock until it executes.

**Concurrency.** nextest gives each test a process, so the limit on clusters in `TestDirectory` applies only under `cargo test`. A weight of two cores replaces it. Ports
needed no change, since `reserve_ports` already keeps its cursor in a locked file.
