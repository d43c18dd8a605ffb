# Calls without parameters ignored their query

**Found by** an independent model's check of the API.

**How it showed.** `POST /v1/tokens?read_only=true` issued a token that can write, and `cancel?dry_run=true` cancelled.

**Cause.** Only a handler that extracted a query checked it.

**Fix.** One layer rejects the query of each operation for which the OpenAPI document lists no parameter, so a new route is covered too. Probes and `/metrics` still ignore theirs.

**Test.** `every_versioned_operation_rejects_an_unknown_query_parameter`.
