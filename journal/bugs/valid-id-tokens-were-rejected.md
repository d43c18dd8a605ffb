# Valid ID tokens got 401

**Found by** an independent check, with tokens and key sets as issuers document them.

| token | cause | fix |
| --- | --- | --- |
| GitLab's `groups_direct`, which has up to 200 paths, makes it larger than 8 KiB | The parser's limit. Over HTTP/2 the server also read only 16 KiB of headers. | 24 KiB, which holds 200 paths of 80 characters. Both HTTP versions read 32 KiB of headers. |
| A rule names a claim that is a list | The parser dropped lists, and the error called the claim absent. | One matching element satisfies the rule. |
| The issuer has two keys of one id (RFC 7517, section 4.5) | The last replaced the other. | The token is tried against each. A cached token stays valid only while its own key is published. |

**Bound tokens keep 8 KiB.** They go into the log and to the members, and a signer of 0.4.0 declines a larger one, so the request would stay pending. The gateway rejects it at once. Only GitHub's tokens can be bound, and they have no such list.

**Lists.** Claims are stored, audited and given to hooks as text, and a list type would change all three formats. Joining the elements would let a wildcard span two of them.
So `IdToken::select_claims` takes the rule, and gives a list the value of its first matching element. The gateway, the signer and `JobProof::verify` all use it. A list of repository ids matches nothing.
A signer of 0.4.0 declines a token that needs a list or the earlier of two keys, which is safe.

**Cost.** A rule that names a list copies the claims at each call. A forged token costs one verification for each key of its id, at most 64. The gateway's cache of 4,096 tokens can take three times the memory.

**Tests.** `token_with_200_groups_signs_over_both_http_versions_unless_it_is_bound`, `element_of_a_list_satisfies_a_claim_and_is_stored`, `list_of_ids_satisfies_no_rule` and `each_key_of_one_id_verifies_its_tokens`.
