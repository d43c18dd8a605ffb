# Editions for other groups restarted every policy hook

**Found by** an independent check.

**Symptom.** Hooks took 3 s, and the registry published an edition for an unrelated group every 2 s. The group signed nothing meanwhile.

**Cause.** A delivered edition took the path of SIGHUP, which kills the hook's processes and forgets its verdicts.

**Fix.** An edition or a change of the approvals keeps both, and the policy declines. The waiting rounds are still verified again under the new terms, and then join their running query, so a verdict cannot outlast a revocation.
A change of the approved publishers still resets the hook, since it can give a running job another `requester`.

**Cost.** To withdraw remembered verdicts, an operator must send SIGHUP; an edition no longer does so by chance.

**Tests.** `hook_query_and_verdict_outlast_an_edition_but_not_a_withdrawn_approval` and `hook_process_outlasts_a_change_of_the_approvals`.
