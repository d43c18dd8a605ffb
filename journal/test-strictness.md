# Do the tests fail without their fixes?

## Problem

Most tests of the 0.2.0 fixes were written with the fix, and had never run without it. The rebuilt flow control also replaced or
removed tests of 0.1.0.

## Method

One build had 30 mutations, each of which disabled one safeguard when an environment variable named it. That costs one build in
place of 30. Each mutation ran only with the tests meant to cover it. Five of those tests hung until a limit of 50 s, and passed
without the mutation. Separately, each test of 0.1.0 was compared with its successor.

## Results

The tests detected 26 mutations.

| undetected mutation | cause | action |
| --- | --- | --- |
| No sync after an audit append | SIGKILL keeps the page cache, and the blocked disk blocked the write too. | `signer_whose_sync_fails_*` fails only the sync. |
| A constant call id | The modelled log made up the second call's id. | `later_commit_of_two_gateways_*` uses two acceptors. |
| No second check of the VM generation, before a send | The check at each input comes first, and the test cannot change the counter between the two. | None. |
| Cases are queued without waiting for the link | Not examined. The test asserts only that no link closes. | None. |

Four behaviors of 0.1.0 still held and had lost their tests, which are back: the refusal of another order and of another count of
gateways under a membership without keys, backfill's weight at the leader, and a start with the previous edition after a refused one.

A wrong guess: the exemption from P6's ban-time clause under a lasting partition looked justified on reading. Simulator seed 76193
then broke the clause, the product was changed, and the exemption is gone.

## Second reading of changed checks

A model that had made none of these changes compared each check with its predecessor. It read them and ran no mutations.

| change | verdict |
| --- | --- |
| `audit-run.py` accepts a signer's message for a refused request, and for an authorized call of `record-calls.py` | Weaker, and rightly so: P8 forbids unauthorized messages, and S3 lets a refused request have shares. It also accepts an authorized call that got 429, for which `check-calls.py` requires that nothing is stored. |
| The test of stored releases waits until all members are online | As strict. It compares the same stored responses. |
| `large_payloads_share_the_uplink_*` expects 2 attempts after 100 ms, and not 3 | As strict. The count is exact, and the latency limit and the total are unchanged. |
| The tests of covering sets inject stalls with a probability | Replaced with the rule that they tested. The limits for saturation and recovery are unchanged. |
| A leader that hears nothing hands over after six comparisons, and not after 1 s | Intended. `leader_that_reads_late_does_not_hand_over` keeps the other half of the old test. |
| The rate limit's test has a burst of 13, and not 10 | As strict. Three tokens are now another coordinator's. |
| A new nonce pool fills within 35 s, and not 5 s | Intended, and each step is asserted. |
| `corrupted_index_table_fails_its_read` damages a closed store | As strict, and it now passes through a failed scan of the id filter. |
| A cleartext with an inner carriage return left the accepted texts | It is now among the rejected ones. |
