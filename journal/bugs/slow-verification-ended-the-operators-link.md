# A slow verification failed every backup

**Problem.** An independent check put 60 segments on a disk that took 80 ms for each. Each further backup failed with "the link to peer ended". `gateway repair` failed in the same way after one slow read.

**Cause.** The commands read files on the only thread of their runtime, which also sent the link's heartbeats. The gateway closes a link that is silent for 3 s.

**Fix.** `OperatorClient` runs its link on a thread of its own, so no command can block it. The backup also verifies on other threads, so a signal interrupts it. The cost is one thread in each such command.

**Test.** `link_of_an_operator_outlasts_a_blocking_read_of_a_slow_disk`.
