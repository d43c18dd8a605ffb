# A leader change discarded a case's accusations

**Found by** simulator seed 5867, and shown by a test of the state machine.

**Symptom.** Three members accused, the leader changed, and three others accused. The first three were down by then, and the cheater stayed a member.

**Cause.** Only the leader's memory held accusations. A banned coordinator's case, which needs every member's answer, needed them all in one term.

**Fix.** The command `SaveAnswers` of version 3 adds accusations and the mask of the members that have answered to a record, which is deleted with its case. The leader proposes it 100 ms after a new answer, so a case that is decided
in one round trip writes nothing. The next leader verifies each stored accusation again. A member that has seen a case declines any other package of its round, so one answer in any term suffices for a banned coordinator's case.

A first draft started the 4 s for objections as soon as a new leader had read f + 1 accusations. After a restart, that could have excluded a member before the holder of another header had dialed again. So the wait starts when
f + 1 members have answered this leader, as before, or [20 s after the first has](exclusion-on-stored-answers.md). Until then the case can also cause a handover.

Simulator seed 8005047 then left a case open whose last answer was stored: a deposed leader's command had committed after its successor's only read. The leader now merges the answers at each such commit.

**Cost.** One or two small commands for a case that waits for a member. Answers of the last 100 ms before a leader fails are still lost, and their senders are asked again.

**Tests.** `accusations_of_different_terms_add_up_from_command_version_3`, `answers_that_commit_in_the_next_term_count_in_it`, `holder_that_reconnects_late_stops_an_exclusion_on_stored_accusations`, `banned_coordinators_case_needs_each_answer_in_only_one_term`
and `answers_add_up_across_a_restart_and_end_with_their_case`.
