# Tracing a leaked token

## Problem

The procedure for a leaked token had three gaps. The API logged the tokens that it issued, so `recover-token`, `restore` and `init` left no trace. A revocation erased the
record, so a request's `token_id` led to no name. And an `openpgp` or `raw` request showed nothing of what it signed.

## Decisions

| subject | chosen | rejected |
| --- | --- | --- |
| Logging | The store logs when it applies a change, so every proposer and every gateway is covered. A restart may repeat a line. A test showed that this misses the token of `restore`, which no running gateway applies, so a load also logs the admin tokens. | A line at each proposer: the next one would be forgotten again, and only one machine would have it. |
| The name | `ArchiveToken` moves the record to a table on disk, by token id. | The name in each request: up to 512 bytes more for each. Keeping revoked tokens in `GET /v1/tokens`: callers treat that list as the valid ones. |
| The statement | A call of its own, `/v1/requests/{id}/submission`. | Fields in the request's document: each submission and poll would hash up to 8 MiB, or the document would differ between calls. |

A token that is revoked below command version 4 still loses its name, since 0.3.0 cannot open the new table. The logs of the upgraded gateways have it.
