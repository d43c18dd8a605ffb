# A declared loss revived credentials, cancelled requests and a short retention period

**Found by** an independent check. The manual admitted the first two.

**How it showed.** After `declare-lost --accept-data-loss`, a revoked token and a removed publisher signed, and a lost `retention --forever` let requests be deleted.
If the remaining gateways had a leader, or one of 0.3.0 had been lost, a cancelled request was signed, and the command exited with 0.

**Cause.** A restore and a declaration had separate lists of commands. The declaration only set a term for gateways in the boot gate, and its command did nothing below version 4.

**Fix.** Both apply `AcceptLoss`, which refuses what is pending, revokes every token and publisher, and sets the period to forever. A replica that has passed the gate raises its vote, so a new incarnation always starts.
The declaration fails unless a remaining state has command version 5. [The options](../decisions/accepted-loss.md).

**Cost.** Every pipeline needs a new token after an accepted loss, and each repetition of the option revokes them again. During an upgrade, the operator must restore instead.
A refusal bears the time of the last surviving tick, where it bore its acceptance time. That is still before the declaration.

**Tests.** `accepted_loss_revokes_all_tokens_and_ends_retention_from_version_5`, `accepted_loss_undoes_no_cancellation_revocation_or_longer_retention`, `loss_is_applied_although_the_remaining_replicas_have_a_leader`,
`loss_is_refused_unless_a_remaining_state_can_apply_it`, `restore_revokes_all_tokens_and_refuses_a_surviving_disk`. The tests that go on after a declared loss now recover an admin token.
