# A withdrawal beside an invalid record was never recorded

**Found by** an independent model's check of the operator's procedures.

**Symptom.** `approve` withdrew a term while `node.decisions.json` was unreadable. After the repair, `enroll --yes` with the earlier edition approved it again.

**Cause.** Only the run that changes the approvals sees a withdrawal, and it wrote the record last.

**Fix.** The record is written first, and to `node.decisions.fallback.json` if the usual file is unusable. Both commands check both files. If neither can be written, the withdrawal is still applied, and the error says that it has no record.

**Rejected.** Replacing the invalid file would lose earlier decisions. Refusing the withdrawal would keep a revoked requester.

**Test.** `withdrawal_is_recorded_while_the_decisions_are_invalid`.
