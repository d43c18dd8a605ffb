# `keys import` took `shares.json` from the signer's user

**Found by** an independent model's check of setup, and another that tried other systems' public bug reports.

**Symptom.** After an import as root, the signer could not read its shares or restart. A symbolic link became a second copy of the secrets.

**Cause.** A new temporary file was renamed over the path.

**Fix.** `write_json` resolves the link, and gives the new file the old one's owner, group and mode before the rename. It fails on a dangling
link, and if it cannot keep the owner of a file that not everybody may read. New public files get mode 0644 under any umask.
`replace_file`, which writes into directories that others may have filled, still follows no link.

**Test.** `import_keeps_the_link_owner_and_mode_of_the_shares_file`.
