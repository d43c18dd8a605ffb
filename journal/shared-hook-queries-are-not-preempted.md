# Hung hook queries that two coordinators share are not preempted

**Found by** an independent model's check of hook preemption. 0.2.0 has the same delay. It is open, with no test yet.

**Symptom.** With two coordinators and `timeout_ms = 60000`, hooks hang for six requests each in two groups, and 12 s later for one each in four more. A seventh group's request waits 42 s, against 12 s with one coordinator.

**Cause.** `hook_queue.rs` exempts a query that another coordinator's round has joined, and hedges do that to every hung query. It also denies the last slot to a coordinator that runs four processes.
