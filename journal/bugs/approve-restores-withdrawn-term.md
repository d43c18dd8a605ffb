# `approve` restored a withdrawn term

**Found by** an independent model's check of an earlier fix.

**Symptom.** After the loss of `data_dir`, or with `--manifest` and an old file, `approve --yes` approved a withdrawn term again.

**Cause.** Only `enroll` compared the manifest's serial with that of the last withdrawal.

**Fix.** Both commands call `check_withdrawal_serial`.

**Cost.** After the loss of `data_dir`, `approve` fails until the signer has that edition again.

**Test.** `approve_does_not_undo_a_withdrawal_with_an_earlier_edition`.
