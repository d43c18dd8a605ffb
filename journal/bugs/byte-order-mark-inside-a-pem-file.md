# A byte order mark inside a PEM file hid a certificate

**Found by** an independent model's check of the clients.

**Symptom.** `--ca-file` skipped the second of two concatenated files that were saved on Windows, and rejected a file with a Latin-1 comment. The gateway read its chain and key in the same way.

**Cause.** Only a leading mark was removed, and the parser skips a `BEGIN` line that follows one.

**Fix.** Each mark counts as a line end, and comments need not be UTF-8.

**Cost.** None.

**Tests.** `signs_over_https_only_with_the_right_ca_file` and `serves_https_and_reloads_certificate`.

## The Python client deleted the marks

**Found by** an independent model's check of this fix.

**Symptom.** `ca_file` raised `ValueError` for such a concatenation if the first file had no final line end.

**Cause.** Deleting the mark joined the `END` and `BEGIN` lines.

**Fix.** Each mark counts as a line end there too.

**Test.** `test_ca_file_may_concatenate_files_with_byte_order_marks`.
