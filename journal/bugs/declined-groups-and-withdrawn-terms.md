# Later commands undid an operator's refusal

**Found by** an independent model's reading of the setup commands.

**Symptom.** After `enroll --skip-group`, the next `approve --yes` or `enroll --yes` accepted that group, and an enrollment cannot be retracted.
`enroll --yes` with an earlier edition, from a stale gateway or file, approved a withdrawn term again.

**Cause.** Only acceptances were stored, so a refused group or term looked like a new one.

**Fix.** `node.decisions.json` records each declined group's key and id, and the serial of the last withdrawal. Both commands leave out those groups until
`enroll --join-group`, and `enroll` refuses a lower serial. If the file is invalid, `approve` applies only withdrawals, and fails.

**Rejected.** Fields in the approvals: a signer of 0.2.0 would not start with them.

**Cost.** One file and one option. What was declined or withdrawn with 0.2.0 is not recorded.

**Tests.** `skipped_group_stays_declined_until_it_is_joined`, `enroll_does_not_undo_a_withdrawal_with_an_earlier_edition`,
`invalid_decisions_file_blocks_additions_and_no_withdrawal`.
