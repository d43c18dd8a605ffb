# The remaining isolation faults, and the first runs of T17 and T10

The stall after an outage is reproduced here, and is fixed in [retry-feedback.md](retry-feedback.md). Each timing is one run, on 24 CPUs of a machine whose other 8 ran compilers.

## Changes

| fault | change | evidence |
| --- | --- | --- |
| Replays empty a rate limit's `burst` | Half of the burst and of the rate back equal reserves of the coordinators. Reserving all of it would leave a lone honest coordinator a sixth. | `replaying_coordinator_leaves_another_its_part_of_the_burst` |
| Large cases and bundles stop the signing thread | They are checked on another thread, one at a time. Beyond 16 queued ones the signing thread does it, which bounds the memory and loses no bundle. | `round_does_not_wait_for_a_large_case_or_bundle` |
| A member withholds large shares, and regains its rank with small ones | It ranks last for large packages until it answers one on time. | Ten requests of 1 MiB took 180 copies before and 140 after, where 100 are needed. It spoils one attempt of each coordinator. |
| The gateway hedges while the coordinator retries | The hedge timeout counts the payload twice. | 140 copies before and 130 after. |
| Its overdue copies hold the uplink against other groups | A first attempt counts only 32 MiB of one other group's overdue copies, unless large shares are still arriving. | `withheld_packages_of_the_largest_size_block_no_other_group` failed before. |

Capping the overdue copies of every group, or of one group unconditionally, failed `overdue_large_packages_are_not_repeated_on_a_slow_uplink`.
The withholder's test first allowed 130 copies, failed with 140, and was raised to 160, for a retry and a hedge per spoiled attempt. That was wrong. The design gives a coordinator time for one retry
before a hedge, so ten requests and three coordinators need at most 10 x (10 + 3) copies. For 1 MiB, a coordinator's timeout is 520 to 600 ms, and the gateway hedged at 570 ms. It now hedges at 890 ms, and the
test requires exactly one set of copies for each request and each spoiled attempt.

## The stall after an outage

`large-payload-outage` on 4 CPUs kills all coordinators for 3 s, at 200 requests/s and 150 signers. Small requests then wait 20 to 36 s at most.

The wrong guess was that large payloads cause it. **Without any, the longest wait was 36 s,** with 187,000 shares for about 4,700 requests. In a profile of the first seconds the hashing of large
statements had 3% of the CPU, and fixed-base multiplications, presumably for the new nonce pools, about 20%. The 700 pending requests are dispatched at once and advance together, their members time out, and
the leases of 5 s cancel 1,000 to 4,000 dispatches.

| design | longest wait, s | shares, thousands |
| --- | --- | --- |
| as it was | 27 | 141 |
| no retry outside the budget while an overdue member sends late shares | 23 | 129 |
| a total window that shrinks with the median latency | 23 | 128 |
| a coordinator's silence timeout grows with its requests | 26 | 119 |
| no retry while a late attempt is aggregated (kept) | 21 | 116 |
| that, and no retry while many signers time out or are late | 24 | 132 |
| those, and leases of three times the median | 21 | 112 |
| those, and the shrinking window | 24 | 127 |

One configuration gave 24 and 31 s in two runs, so no row shows a gain. Lowering the priority of the hashing thread did not help here either.
Pools that fill in steps came later, and were not run in this scenario. Not tried: a slow start of the total window after an outage.

## T17

`run isolation`: the p99 of the other groups while each burst lasts, in ms. The second run has the hashing at a lower priority, a first version of the unmerged changes, and shorter gaps between the bursts.

| burst | first run | second run |
| --- | --- | --- |
| none; the limit | 90; 135 | 95; 142 |
| three batches of 42 x 1 MiB | 98 | 101 |
| nine payloads of 8 MiB | **140** | 139 |
| 8,000 requests that six members decline | 123 | 123 |
| three of 8 MiB, with two members withholding | 113 | 127 |
| a coordinator replays 1,000 times a second | 93 | 92 |

So payloads of 8 MiB are at the limit, and the second run met it only through its slower control. The lower priority shows no gain, which points at the gateways. That was not profiled.

The isolation search now passes every request through acceptance and a first-in, first-out log, draws bursts of 8 MiB, and requires another group's request of the same size to finish. Seeds 0 to 59
passed before the last changes to the coordinator, at 9 s of CPU time each.

## T10

`run overload` at three times a capacity of 2,854/s, with the leader killed: 3,085 signed a second, and 2,614 (92%) in the worst 5 s. Every other call got 429, and the largest gateway had 875 MB.

A 429 is no cheaper than before: 18,000 a second took 2.9 cores. The profile is flat, with 26% in the kernel, 13% in libc, and 3% for decoding and hashing the payload. So rejecting before the body is parsed would gain little, and was not built.

## A test for each isolation fault of 0.1.0

| fault | test |
| --- | --- |
| Batches of 45 x 1 MiB | `batches_of_large_payloads_put_one_of_them_ahead_of_other_groups` |
| Repeated replication on slow links | `backlog_of_large_commands_is_sent_once_and_does_not_delay_small_ones` |
| 8,000 requests that members decline | `declining_group_gets_ten_attempts_a_second_and_signs_within_two_seconds_of_the_return` |
| Late refusals | `expired_requests_are_refused_within_ten_seconds_with_six_coordinators` |
| A stuck group blocks backfill | `stuck_group_leaves_capacity_for_backfill`, `stuck_group_delays_neither_backfill_nor_large_requests_of_another` |
| A retired group's requests | `retirement_refuses_the_pending_requests_of_that_group` |
| No cancellation | `cancels_one_request_and_a_release_and_nothing_else` |
| Rate-limited members | `rate_limited_members_sign_at_their_limit` |
| Replays | `replaying_coordinator_leaves_another_its_part_of_the_rate_limit`, `hung_hook_queries_leave_slots_for_other_groups_and_coordinators` |
| Late pongs | `late_pongs_do_not_lengthen_a_running_timeout` |
| Clients that stop reading | `clients_that_stop_reading_block_no_other_token_and_lose_their_connections` |

## Load-control constants

We count the module-level `const` items of these files, without tests. Settings and literals are not counted. The goal of a third is missed.

| part | files | 0.1.0 | now |
| --- | --- | --- | --- |
| coordinator | `coordinator/src` | 74 | 38 |
| dispatch | `gateway/src/dispatch` | 26 | 23 |
| shared | `flow/src` | 0 | 7 |
| API | `admission.rs`, `acceptance`, `batch_pacer.rs`, `body.rs`, `memory_budget.rs`, `executor.rs`, `submit.rs`, `batches.rs`, `disk_space.rs` | 15 | 10 |
| commit path | `pacer.rs`, `cpu_contention.rs`, `proposal*`, `byte_window.rs`, `commit_interval.rs`, `staging.rs` | 14 | 10 |
| signer | `link.rs`, `scheduler.rs`, `rate_limiter.rs`, `hook_queue.rs`, `proof_checks.rs`, `nonce_pool.rs` | 7 | 11 |
| all | | 136 | 99 |
