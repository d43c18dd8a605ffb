# A member's setup token worked at another registry

**Found by** an independent check.

**How it showed.** Each member of a new group also ran `manifest enroll --online` at a second registry, with the same operator key. That registry posted its own public shares to the first with the members' tokens. The next edition listed the group under its key.

**Cause.** The token held only the key and a time, and nothing tied an upload's body to the key.

**Fix.** The `Operator` extractor needs a signature of the token's hash and the deployment id. An upload needs one of the deployment id, `If-Revision` and the body's hash. See [the decision](../decisions/setup-calls-name-their-deployment.md), which also goes through the other signed objects.

**Cost.** One or two more signatures for each setup call. The `--online` commands of 0.4.0 and 0.3.0 get 401 from an upgraded gateway.

**Tests.** `signer_token_counts_only_in_the_deployment_that_it_names`, `holder_of_a_signer_token_cannot_change_the_public_shares`, `member_names_the_deployment_of_its_option_or_extract_before_that_of_the_gateways`.
