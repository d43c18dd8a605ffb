# A resumed follower was briefly ready without a leader

**Found by** an independent check, [in about 3 of 10 runs](../decisions/earlier-fault-scripts.md#readiness-just-after-a-pause).

**Symptom.** A paused follower resumes after its cluster is gone, and answers `/readyz` with 200 for about 0.1 s. Calls get 503.

**Cause.** The leader's heartbeats and appends had waited in its sockets, and counted as new. It allowed only 50 ms for reading those, and its failure timeout is up to 500 ms.

**Fix.** After a pause of over 500 ms, a follower counts as catching up until a heartbeat of its leader echoes a time after the pause. An echo is by the follower's own clock, so no clocks are compared.

**Cost.** After such a pause, a follower is unready for up to one round trip, where it was for 50 ms.

**Test.** `follower_catches_up_after_a_pause_until_a_heartbeat_is_newer_than_that`.
