# Re-keying two of five gateways acknowledged requests on two disks

**Found by** an independent model's check of the core.

**Symptom.** One edition re-keyed two of five gateways. Until the new keys ran, two disks committed a request, and their loss deleted it although the other three were intact.

**Cause.** Both old keys left once three of the new list had caught up, and the quorum of three voters is two.

**Fix.** The leader keeps unlisted voters, running ones first, while a minority of the new list would be a quorum without them. The steps are among those of [the model](../decisions/membership.md#the-model).

A later check found that a dead voter could stay instead of a running one, so that one restart stopped the cluster. The leader chose by who held the last membership entry, which
it had only just committed. It now prefers reachable voters; `lagging_voter_stays_in_preference_to_an_unreachable_one` shows that.

**Cost.** The second old name leaves only once the first new key votes.

**Test.** `two_replaced_keys_of_five_leave_one_after_the_other` in `crates/replication/tests/operations/membership.rs`. It replaces the check's script, which waits for both old names to leave before it starts a new key.
