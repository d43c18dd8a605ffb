# A blocked log pipe stopped all signing

**Found by** an independent model that tried other systems' public bug reports.

**How it showed.** The reader of the leader's standard error stalled, and the leader then had an exclusion to log. All requests stayed pending, and no
other gateway took over, since the replication thread kept sending heartbeats.

**Cause.** Every role wrote each line on the thread that logged it.

**Fix.** One thread writes the lines from a queue of 1 MiB; further lines are dropped and counted. A caller waits for its line, but all callers
together for at most a second in each minute, and not at all while an earlier line is stuck.

**Not chosen.** A purely asynchronous writer loses the last line before an exit, an `exec` or a crash, which is the one that names the cause. A
non-blocking descriptor changes the mode for every process that shares it, and does not help with a file on a hung disk.

**Cost.** One more thread in each node, and two wake-ups for each line. A process that ends with an error still waits to print it, after it has stopped serving.

**Test.** `full_log_pipe_does_not_block_the_logging_thread`.
