# Overlapping imports lost a secret share

**Found by** an independent model's check of setup and upgrades.

**Symptom.** Two `keys import` commands both succeeded, and `shares.json` had the share of one.

**Cause.** Each read and replaced the file without a lock. `manifest approve` and `enroll` held the approvals across their prompt in the
same way, and an import replaced another operator's `public-shares.json`.

**Fix.** An import locks the directories of both files, and refuses another operator's output. The other two commands take that lock after
the prompt, read the file again, and apply only the changes that they showed.

**Tests.** `concurrent_imports_keep_every_share`, `import_keeps_the_public_shares_of_another_operator`.
