# The leader reported a reverted log after a link was reset

**Found by** an independent model's check of the core, as a suspicion, and then reproduced on processes.

**Symptom.** 100 resets of the followers' links under load logged `follower log is reverted` 7 times, although nothing restarted. None of 17,714 acknowledged requests was lost.

**Cause.** Up to 32 appends waited for the new link, and woke in random order. The follower refused one that had overtaken its predecessor. The leader reads the responses in
the order of the requests, so it saw a conflict at an entry that had just been acknowledged, and searched the follower's log again. The log itself was intact.

**Fix.** Only the next append waits for the link. There is no cost.

**Test.** `appends_that_wait_for_a_link_arrive_in_order` in `crates/replication/src/gate/tests.rs`.
