# A stalled group kept a batch from submitting another group's requests

**Found by** an independent model's check of the clients.

**Symptom.** Behind 120 MiB of a stalled group's statements, a Python batch did not submit a healthy group's request in 20 s, and reported "no gateway answered".

**Cause.** Both clients sent their chunks in the caller's order, and each chunk with a pending request waited 2 s. A call that began after its deadline had the default cause.

**Fix.** A group that leaves a request unfinished yields to the other groups: to the back of the queue in Rust, and until the next round in Python. The cause says that the call was not sent.

**Option not taken.** Chunks without a `wait` would pass faster, but a large batch needs one to commit on a busy cluster.

**Cost.** A Python batch with several slow groups has more rounds, and so polls its large requests more often. Each stalled group can still take one long poll before a later group's turn.

**Tests.** `stalled_group_yields_to_the_later_groups_of_a_batch` in both languages, and `test_timeout_blames_no_gateway_for_a_request_that_was_not_sent`.

## A slow group counted as stalled

**Found by** an independent model's check of this fix.

**Symptom.** A Python batch listed a group whose hooks took 3 s before six stalled groups, and submitted only 12 to 16 of its 20 large statements in 35 s.

**Cause.** Any pending request deferred its group, so a slow group got one chunk in each round.

**Fix.** A group that signs a request which was pending goes first in the next round, and is not deferred for its next four unfinished chunks.
One request of each new chunk is polled by its id, because small requests are otherwise polled only after the group's last upload.

**Option not taken.** Counting every signature would let a rerun's earlier signatures hide a stall.

**Cost.** A group that stalls during a batch can delay the others by four more long polls, once. A slow group still waits for the rest of the round in which it first signs.

**Test.** `test_slow_group_precedes_stalled_groups_until_it_stalls`.
