# Retention hid a replacement from `sign --retry-refused`

**Found by** an independent model's check of the clients.

**Symptom.** With `retention_days = 7`, a release was cancelled on day 0 and retried on day 6.9. On day 7.1 the same command got a second signature, doubled a pending request,
or signed a release that was cancelled during the run.

**Cause.** Retention deletes a statement's first key before its replacement, and the command took a missing first key for a new statement.

**Fix.** The status has `has_deleted_requests`. If it is true, a retry that misses a first key lists its group and release once, and looks up the later keys of each statement that has a replacement there
(`replacement_index.rs`). Without a `--release` label, or if the listing fails or exceeds a page for each 250 files, it looks up the next four keys. The keys are unchanged.

**Failed attempt.** The command also listed a group without a label, up to a page for each file, and then looked up all 100 keys. An independent model's check of that fix saw a new file take 16.6 s in place of 0.5 s,
and runs that timed out before they submitted anything.

**Cost.** None without `--retry-refused`. With it, one more call, and once retention has deleted a request, the listing or four look-ups for each key derivation of a new file.

**What remains.** Without a complete listing, five deleted keys of one statement still hide its replacement (`known_issue_retry_without_a_listing_misses_a_replacement_after_five_deleted_requests`).
Gateways of 0.2.0 and earlier lack the field, so through them the command behaves as before. Without `--retry-refused`, a deleted first key is used again, as any deleted key is.
The key of minisign's comment request derives from the first request's signature. Once retention has deleted that request, a rerun gets another signature and misses the comment request, even a pending or cancelled one
(`known_issue_minisign_rerun_misses_the_comment_request_of_a_deleted_request`). No response links an unsigned comment request to its file, and another derivation would make reruns miss the requests of earlier releases.

**Tests.** `retry_attaches_to_a_replacement_whose_predecessors_are_deleted`, `retry_of_a_new_file_without_a_release_lists_nothing_and_makes_few_lookups`, `status_reports_whether_retention_has_deleted_a_request`.
