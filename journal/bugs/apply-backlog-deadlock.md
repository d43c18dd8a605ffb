# A restarted follower never applied its backlog

**Found by** `old_disk_then_all_restart_after_a_long_history`, which hung in 4 of 62 runs on a loaded machine.

**Symptom.** A follower with more unapplied entries than [its limit](slow-followers-grew-logs.md) refused every append, and stayed at `waiting for a leader`.

**Cause.** After a restart it does not know that those entries are committed. Only an append tells it, and it refused each one before Raft saw it.

**Fix.** It refuses only the entries: Raft still gets the commit index, and a conflict is still reported. Only the entries up to the append's predecessor count as backlog, since Raft commits no others.
There is no cost.

**Test.** `follower_applies_a_backlog_whose_commit_arrives_with_further_entries` in `crates/replication/src/gate/tests.rs`.
