# `sign --retry-refused` replaced its own refusals

**Found by** an independent model's check of the clients. It was a regression since 0.2.0.

**Symptom.** With files of equal content in `sshsig`, one run used 2 to 4 of the statement's 100 retries, and the copies got different requests.

**Cause.** A refusal up to 1 s after the start counts as earlier, so a later copy's look-up skipped the key that the same run had submitted.

**Fix.** The run records each key that it assigns, before the submission, and never skips one of them for a refusal.

**Cost.** One key in memory for each request of a run that makes look-ups.

**Test.** `retry_keeps_its_own_refusal_for_a_file_with_equal_content`.
