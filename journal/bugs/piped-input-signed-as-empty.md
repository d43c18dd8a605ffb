# `sign` signed the empty document in place of piped input

**Found by** an independent model's check of the clients.

**Symptom.** With a link to `/dev/stdin` and an outdated signature file, `sign` exited with 0, and the signature verified only for an empty file.

**Cause.** The check of the old signature consumed the pipe, and the statement was built from a second read.

**Fix.** `sign` builds the statement first and checks the old signature against it. `InputFile` refuses a second open, and computes all
digests in one pass. A second argument that names the same pipe fails.

**Cost.** None, except that a file with an SSH signature of its SHA-256 digest is hashed with two algorithms.

**Tests.** `piped_input_replaces_an_outdated_signature` and `second_name_of_a_pipe_is_not_signed` failed before the fix.
