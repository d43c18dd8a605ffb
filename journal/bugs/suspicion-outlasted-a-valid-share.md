# A suspect stayed omitted after its share had proven valid

**Found by** an independent check. It was the known issue K38.

**Symptom.** An attempt failed with two members that other groups had excluded, and only one had cheated. A request that needed the other waited 5 s, for its next dispatch.

**Cause.** A failed attempt is charged to each known cheater at once, so that the retry waits for no check. The check's result only ever added failures.

**Fix.** The check withdraws the suspicion of each member whose share is valid, unless that member has sent a bad share for the request. The retry then starts within milliseconds.

**Test.** `suspect_with_a_valid_share_joins_the_retry`.
