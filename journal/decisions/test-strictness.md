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

## Checks that changed after 0.2.0

Another model compared these with their predecessors, and ran them against a reverted fix or a mutation.

| check | finding | action |
| --- | --- | --- |
| `backoff_is_extended_only_while_enough_links_are_up` | Its upper bound had become vacuous: without frames there is no extension. | Frames now arrive throughout. It fails with a longer extension. |
| `answers_that_commit_in_the_next_term_count_in_it` | As strict. It fails if the leader ignores those answers. | The time of the exclusion is now exact. |
| `banned_coordinators_case_needs_each_answer_in_only_one_term` | It had lost the run in which only the last member answers the new leader. | That run is a test of its own. |
| The gate model, after [G8's removal](../bugs/omitted-gateway-had-joined.md) | Its three larger runs were the only ones with a separate entry that adds the learner. | They are back without G8, as an ignored test. |
| Two membership tests that slept 1 s for an entry | On a slow machine they passed without it. | They wait for the entry. `declaration_of_a_replaced_key_needs_its_successor` fails with G8. |
| [The browser driver](../bugs/browser-tests-hid-server-errors.md) | A status that stayed leaderless failed no test. | Each hidden poll must get a leader in the end. A short election stays hidden, since load causes those. |
| `failing_key_lookup_delays_no_other_group_of_a_batch`, `retry_with_slow_lookups_keeps_a_cancellation_that_follows_its_start`, `gateway_that_missed_an_addition_fetches_the_edition_from_an_added_one`, `running_gateway_votes_again_after_its_removal_is_undone` | Each fails without its fix. | None. |

# Which tests fail without a change?

## Problem

Several runs of `.ci/run` each failed one different test, although the suite passed when it was run by hand.

## Method

Every test program ran in a loop with 32 threads, on 20 cores that builds and other runs kept saturated (load average 150 to 600).
A run had all 20 cores, 2 to 4 of them, 4 beside 4 busy loops, or was stopped for up to 400 ms about ten times a second.

## Causes

| test | cause | wrong part | change |
| --- | --- | --- | --- |
| `batch_items_succeed_or_fail_independently` | A shutdown ended the wait during the read of an applied outcome. | product | None: `wait_for_outcomes` already reads again. 238 of 1,500 runs fail without that, and 0 of 1,500 with it. |
| `many_large_cases_*` (2 of 2 runs) | The signers' pause outlasted `TCP_USER_TIMEOUT`, 15 s, so the test asserted a speed. | test | Every link that ends must end with `ETIMEDOUT`. |
| `imported_commands_reach_*` | The import returned while the thread of its last write held the directory lock. A failed start did the same, by reading. | product | Both release the lock first. |
| `refusal_is_final_until_retry_refused_*` | `--retry-refused` took any replayed refusal for an earlier run's. A hedge or a retry is a replay too. | product | It looks the key up before it submits. A new test drops a response, and fails on the earlier program. |
| `demo_verifies_both_bundles` | With slow fsyncs on every gateway, each candidate began a new term before its votes arrived: 30 s without a leader. | product | The election timer backs off. |
| `emptied_gateway_recovers_*` | Two faults each waited for a leader, and took effect in the other order. | test | It accepts both orders. |
| `restart_without_a_leader_*` | A `request_timeout` of 200 ms passed in the queue, which gives another message. | test | It keeps the default. |
| `log_write_error_stops_the_replica` | A segment now grows while its successor is being prepared, so four commands could fit. | test | The seventh command must fail. |
| `gateway_with_a_corrupted_value_segment_stops`, `cheater_on_the_largest_payload_*` | They made progress, but not within 180 s, beside 31 other clusters in a run that took 384 s. | harness | One cluster runs for every three cores. |
| `stock_tool_chromium_uses_the_console_*` | At a load average of 400, the gateway had no leader when the test clicked a download. | none | None. The console reported the 503 correctly. |
| `restored_coordinator_*` | A signer got SIGKILL from outside the test, probably from a script that signalled a saved process id. Ids wrapped every 45 s. | script | The script compares start times. |

## Runs

The counts cover all builds of two hours, before and after the changes. Every failed run is in the table above, except four of
`end_to_end`, in which `cluster_of_each_release_*` failed every time on the newly added files of 0.2.0.

| program | runs | failed |
| --- | --- | --- |
| `end_to_end`, one cluster for each thread | 4 | 4 |
| `end_to_end`, one cluster for every three cores | 36 | 1, and those 4 |
| `replication`'s `operations` | 172 | 3 |
| `cli`'s `client` | 82 | 1 |
| `api`'s `http` | 176 | 0 |
| Python | 67 | 0 |
| five programs with `stock_tool` tests | 34 or 35 each | 1 |
| each other program | 19 to 248 | 0 |

The limit on clusters costs time: `end_to_end` took 132 s without it in the least disturbed run, and 174 s with it.
36 runs cannot exclude a failure rate of a few percent in `end_to_end`.

A wrong guess: the first test was taken for an open fault. Its fix was newer than the failure.

On the release's code, 441 runs of test programs had four failures, all of the test of the stored clusters. That test changed the manifest's ports without a new `serial`, which
0.2.0's stored nodes rightly refuse. It now raises the serial.

## Independent check of three changed tests

| test | finding | verdict |
| --- | --- | --- |
| `leader_follows_the_calls_in_one_transfer_of_two_and_a_half_round_trips` | Over 15 start times, the longest call is 176 to 396 ms, so the old limit of 300 ms held only for some. The two that the test uses are about 110 ms below their limits. | **Weaker:** another round trip of 60 ms would pass. Eight start times, 60 ms apart, would show it under the same limit. |
| `stopping_leader_transfers_within_its_region` | The limit fell from 270 to 210 ms, and the idle client takes 182 ms. With a call in flight at the stop, 13 start times give 182 to 304 ms. | Stricter for a new call. No limit covers a call in flight. |
| `gateway_with_a_corrupted_value_segment_repairs_it_before_it_answers` | It requires the repair. But with the gateway's exit on `wait_for_damage` disabled, it passes, and so do the three other tests of a gateway's damaged or failing store. | **Weaker:** that exit has lost its test. A new one needs damage that is first read after the start. |

All three are strict again. Each transfer test runs eight start times, which span its client's cycle.

| longest call, in ms | unchanged | limit | with each vote 60 ms late |
| --- | --- | --- | --- |
| The leader follows the calls: best and worst start time | 176 and 386 | 210 and 420 | 238 and 464 |
| The leader stops: idle client, and worst start time | 182 and 298 | 210 and 330 | 238 and 354 |

`running_gateway_exits_when_it_reads_a_damaged_value` damages a value under a sole gateway, and takes a backup. A first version read the request with a call, which memory answers.
A client that starts calls each 20 ms without waiting would need only one run. But its longest call was 300 to 320 ms where a lone client's is 396, so it misses the worst case.

## Independent check of the tests that changed with degraded regions

| test | finding | change |
| --- | --- | --- |
| `hidden_cheater_is_in_at_most_three_attempts_of_a_request` | The old round trips showed no break of P4: the cheater was in two attempts, and the test expects exactly three. In 600 drawn sets of round trips it was never in more than three, and without the limit in up to 12. But the test passed without the limit, with either set of round trips. | The cheater ranks first, and the test also runs without extra sets. Without the limit it counts five. |
| `test_upload_leaves_a_silent_gateway_after_the_hedges_are_spent` | After a pause of 100 ms the upload never went to the silent gateway, so the test passed with a client that never leaves one. | The silent gateway answers the first probe. That client now fails with and without the pause. |
| `test_lost_probe_causes_no_hedge_of_an_upload` | It still fails if the body's size prolongs no silence. | None. |
| Four Python tests that count calls | With probes delayed by up to 0.4 s, two of them failed: the client rightly leaves a gateway whose probe is late. | Their probes get a long timeout. The assertions are the same. |
| `quick_seeds_pass_and_reach_rare_branches` | The same 400 seeds must pass, and each branch must still occur. | None. |
| Seeds with a CI job | They limited the clock errors of gateways too, which only members need. | Gateways get the whole range again. 500 such seeds pass. |
