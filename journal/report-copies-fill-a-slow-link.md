# Copies of a large report fill a slow link (open)

**Found by** an independent model's check of blame.

**Symptom.** At 20 Mbit/s to the leader, a coordinator sent one report of 8 MB 6 to 12 times, and went on for up to a minute after the exclusion. At 5 Mbit/s the exclusion took over 25 s, where one copy takes 13 s.
Other groups' results wait behind the copies. Release 0.2.0 does the same.

**Cause.** `poll_transcript` times out after 1 to 2 s whatever the link's rate, and `requeue_in_flight` queues another copy while the earlier ones are still in the link's send queue. The acknowledgement removes no queued copy.

**Proposed fix, not tried.** Start a transcript's timeout only once the link has drained, or double it with each copy up to a limit, and reset it for a new leader.
A longer timeout also delays a report that the leader dropped, so it needs the simulator's checks of blame.

**Test.** `known_issue_large_transcript_is_resent_during_its_transfer`.
