# Stored answers excluded a member for an equivocated round

**Found by** reading [the change that stores answers](accusations-lost-with-a-leader.md), and shown by tests of the state machine. No release has the bug, and the member's share was invalid in each case.

**Symptom.** After a leader change, a member was excluded before another header of its round arrived, in two runs in which 0.2.0 bans only the coordinator (P6):

- The new leader was cut off from all signers for over 24 s.
- A member had answered the old leader, and received the other header afterwards. The new leader excluded at the last missing answer, without a wait for that member.

**Cause.** The 20 s for reconnecting ran from the term's start, and a stored answer counted as one to this leader.

**Fix.** The 20 s start at the first answer to this leader. Until then any member that only a follower reaches causes a handover. Stored answers count as complete only after the timeout for objections.

**Limit.** If 1 to f members answer a leader and the holder stays silent for a further 24 s, the exclusion commits, where 0.2.0 waited for f + 1. That run looks the same as one whose other accusers are gone for good.

**Cost.** An inherited case waits up to 24 s for a member that has answered only an earlier leader, and stays open while no member answers.

**Tests.** `leader_that_hears_no_member_excludes_nobody_on_stored_accusations`, `member_that_answered_an_earlier_leader_can_still_object` and `leader_that_hears_no_member_hands_over_for_one_that_has_answered_before`.
