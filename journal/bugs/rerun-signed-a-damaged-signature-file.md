# A rerun signed a truncated signature file

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** `sign *` wrote `FILE.dsse.json.dsse.json`. After the repair of the inner file, `verify *` failed.

**Cause.** A file shorter than its header counted as an ordinary file, and the conflict failed only the other argument.

**Fix.** A prefix of the header counts as a signature file and is replaced. A conflict fails both arguments.

**Cost.** None.

**Tests.** `damaged_signature_file_is_never_signed`.

## A repaired envelope had another header

The repair of an envelope's encoding sorted its fields, so a truncated copy lacked the known prefix and failed `sign *`. The repair now writes
`payloadType` first. `repaired_envelope_is_replaced_once_it_is_truncated` failed before that.
