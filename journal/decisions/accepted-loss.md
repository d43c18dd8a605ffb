# One command for every accepted loss

**Problem.** [The earlier choice](final-cancellation.md) kept the tokens after a declared loss, so that pipelines would go on. A lost revocation then [revived a stolen token](../bugs/declared-loss-revived-credentials.md) as soon as the API opened, before the operator could repeat it.

| question | option | result |
| --- | --- | --- |
| When is it applied? | The command line proposes it once a leader exists | The API and dispatch would run before it. The declaration cannot wait either: the gate may need witnesses that start later. |
| | With the first entry of the new incarnation | Kept. No leader acts before it. The entry has no time, so the last tick dates the refusals and revocations. |
| A leader exists | Propose the command | A second path, whose late copy would revoke the new tokens. It would also leave the witnesses' checkpoints in force. |
| | Each running replica grants a vote of the new incarnation | Chosen. The vote names a node id that no replica has, since openraft keeps a leader's state if the higher vote is its own. |
| Below version 5 | Apply it anyway if all remaining gateways are upgraded | The log would not record that choice, so a gateway that went back to 0.4.0 would apply the entry differently. |
| | Refuse only the requests, and warn | The revived token remains. |
| | Fail, and name the restore | Chosen. A restore from a remaining directory keeps the same data, and raises the version. |
| Retention | A new flag in the policy | It changes the encoding of a stored value and of `SetRetention`. |
| | The admin's period becomes forever | Chosen. `retention_days` has no effect from then on, and the API reports `set_by_admin`. |

The options were compared by reading, and only the chosen ones were built.

**A hole in the first version.** A replica in the boot gate kept the new incarnation's term only in memory. An independent check restarted the remaining gateways before their gate opened, and the revoked token signed again.
The term is now synced to `log/min-term` before the declaration succeeds. Writing it as a vote would race with the gate's own vote and with the start of Raft. Test: `loss_is_applied_although_the_replicas_restart_before_they_pass_the_gate`.
