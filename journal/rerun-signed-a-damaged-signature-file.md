# A rerun signed a truncated signature file

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** `sign *` wrote `FILE.dsse.json.dsse.json`. After the repair of the inner file, `verify *` failed.

**Cause.** A file shorter than its header counted as an ordinary file, and the conflict failed only the other argument.

**Fix.** A prefix of the header counts as a signature file and is replaced. A conflict fails both arguments.

**Cost.** None.

**Tests.** `damaged_signature_file_is_never_signed`.
