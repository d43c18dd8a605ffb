# `tokens revoke` reported a failure for its own revocation

**Found by** an independent model's check of the clients.

**Symptom.** A gateway crashed between the commit and its response. The command exited with 1 and `token_not_found`.

**Cause.** The client repeated the `DELETE`, and a gateway keeps no record of a revoked token.

**Fix.** Both clients list the tokens first. If the token was listed and is then not found, they wait 2 s for the gateways' leases of 1 s to
expire, and succeed. Taking any 404 after a failed attempt for success would report a mistyped id as revoked.

**Cost.** One listing for each revocation.

**Test.** `revocation_whose_response_was_lost_succeeds_only_for_a_token_that_existed` failed before the fix, in both languages.
