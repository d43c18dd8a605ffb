# A change of a publisher's rule replaced a job's proof

**Found by** an independent check.

**Symptom.** A CI job signed one statement before an edition that changed its publisher's rule, and one after it, with one ID token. Every member then had only the proof with the later rule, which proves nothing about the first record.

**Cause.** The file was named by the token's hash alone, and written with a replacing rename. One token has a proof for each rule that it matches.

**Fix.** No proof is replaced. If `TOKEN_HASH.json` has other contents, the new proof is `TOKEN_HASH.CONTENT_HASH.json`. The first name stays, since users' scripts read it.
The publisher's key would make a more telling name, but two proofs can also differ in the issuer's JWK, and the first file can be damaged.

**Proofs were also outside the audit quota.** Each takes a block of 4 KiB, three times its record. It is now charged to the coordinator whose round first used the job. Proofs are still never deleted, like the records that they prove.

**Cost.** None for a job with one rule.

**Tests.** `each_proof_of_one_token_is_kept_once` and `proofs_count_against_the_audit_quota`.
