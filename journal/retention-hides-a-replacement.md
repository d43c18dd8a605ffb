# Retention hid a replacement from `sign --retry-refused`

**Found by** an independent model's check of the clients.

**Symptom.** With `retention_days = 7`, a release was cancelled on day 0 and retried on day 6.9. On day 7.1 the same command got a second signature, doubled a pending request,
or signed a release that was cancelled during the run.

**Cause.** Retention deletes a statement's first key before its replacement, and the command took a missing first key for a new statement.

**Fix.** The status has `has_deleted_requests`. If it is true, a retry that misses a first key lists its group and release once, and looks up the later keys of each statement that has a replacement there
(`replacement_index.rs`). If the listing fails, or has more pages than the run has files, it looks up all 100 later keys. The keys are unchanged.

**Not chosen.** Looking up only the second key: any number of the first keys can be gone. Always listing: without a label and without retention, that reads a group's whole history.

**Cost.** None without `--retry-refused`. With it, one more call, and once retention has deleted a request, at most one page and 100 look-ups for each key derivation of a file. A `--release` label keeps the listing short.

**What remains.** Gateways of 0.2.0 and earlier lack the field, so through them the command behaves as before. Without `--retry-refused`, a deleted first key is used again, as any deleted key is.
The key of minisign's comment request derives from the first request's signature. Once retention has deleted that request, a rerun gets another signature and misses the comment request, even a pending or cancelled one
(`known_issue_minisign_rerun_misses_the_comment_request_of_a_deleted_request`). No response links an unsigned comment request to its file, and another derivation would make reruns miss the requests of earlier releases.

**Tests.** `retry_attaches_to_a_replacement_whose_predecessors_are_deleted`, `status_reports_whether_retention_has_deleted_a_request`.
