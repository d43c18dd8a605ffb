# Members that kept emptying their pools stopped their group

**Found by** an independent model's check of progress.

**Symptom.** With f members that replaced their pools by empty ones every 20 ms, and one demoted honest member, the group signed nothing.

**Cause.** A request waits for members of a better rank. Each replacement restarted the refill's timeout, the only end of that wait.

**Fix.** The wait has its own timeout of a second, which no message moves. After it, nothing waits for that signer until one of its commitments has been used.
Keeping only the refill's timer would not do: a member could offer one commitment and withdraw it at once.

**Test.** `members_that_keep_emptying_their_pools_do_not_stop_a_group_with_a_demoted_member`.
