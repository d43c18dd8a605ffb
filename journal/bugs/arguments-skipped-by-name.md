# `sign` and `verify` skipped files by name alone

**Found by** an independent model's check of the clients.

**Symptom.** `verify KEYS*` exited with 0 for a modified `KEYS.asc`, and `sign KEYS KEYS.asc` exited with 0 without signing it.
`sign ./s s.dsse.json` signed the signature file.

**Cause.** Any argument that was spelled as another argument plus a signature extension was dropped, unread and without a message.

**Fix.** `file_selection.rs` compares resolved directories, skips a file only if it also starts like a signature file, and names it on standard error.
A file with a signature file of its own is always verified, or replacing it with a signature would hide the change. `sign` fails
for a file whose signature would overwrite an ordinary argument.

**Option not taken.** Skipping only signatures that verify would make `verify dist/*` fail for a maintainer's or another group's signature.

**Cost.** Each skipped file is read. A signature in an unknown form, such as GnuPG's binary `.sig`, is now an ordinary file.

**Tests.** `file_that_is_only_named_like_a_signature_is_signed_and_verified` and
`signature_file_is_skipped_in_any_spelling_and_the_output_says_so` failed before the fix.
