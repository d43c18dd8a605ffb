# The fault scripts after the move into the log

**Problem.** Models that had not written the code left 154 scripts, which run the programs as separate processes. They are not in this repository.
15 show losses and wrong answers of 0.3.0, and 139 guard the fixes for 0.2.0. Moving [editions](editions-in-the-log.md), [time](time-in-the-log.md) and
[revocations](token-lease.md) into the log changed procedures that some of them follow, and such a failure can hide a regression.

**Method.** All scripts ran unchanged on two optimized builds, six at a time on a loaded machine. Where one stopped at a changed procedure,
a temporary copy followed the new procedure, and an independent model compared the script's verdict with that of the test which replaces it.

| build | of the 15 | of the 139 | changed procedure | intermittent, also on 0.3.0 | regressions |
| --- | --- | --- | --- | --- | --- |
| `4399e7c` | 15 pass | 117 pass | 22 | 0 | 0 |
| `576c620` | 15 pass | 116 pass | 22 | 1 | 0 |

Two scripts compile a malicious member, which was built once from `c4aa923`.

## Scripts of changed procedures

"Bug" is a script's own verdict, and "error" means that it did not reach one. Twenty ran again with the change in the fourth column, and all pass on `576c620`.

| script | verdict | cause | second run | replacing test |
| --- | --- | --- | --- | --- |
| `clock_jump_retention` | bug | It expects clocks that are 60 days ahead to delete a request. | A period of 2 s | `retention_follows_the_replicated_period_and_keeps_refusals` |
| `retry-refused-ignored-after-outage` | bug | It retries a cancellation. | A refusal for the deadline | `retry_replaces_a_refusal_after_an_outage` |
| `revoke-fails-after-revoking` | error | It kills a gateway during the token lease. | A proxy withholds the response | `revocation_whose_response_was_lost_succeeds_only_for_a_token_that_existed` |
| `rejections_not_counted` | error | It reads `/metrics` without a leader. | `metrics_listen` | `rejections_without_a_leader_are_counted` |
| `redefined_group_served`, `group_list_ignores_binding` | error | They expect a gateway that cannot verify the committed edition to be ready. | No wait for readiness | `empty_gateway_whose_file_redefines_a_group_serves_only_the_committed_key` |
| `stale_leader_stalls_requests` | error | The same | No wait for readiness | `leader_that_cannot_verify_the_edition_transfers_the_leadership` (new) |
| `retention-drops-group-binding` | error | It runs beside 0.1.0. | Through 0.3.0, and with all nodes stopped; a period of 1 s | `retention_keeps_the_binding_of_a_request_of_command_version_1` |
| `upgrade_refuses_running_extract` | error | The same | Through 0.3.0, and with all nodes stopped | `starts_after_an_upgrade_without_the_groups_of_other_signers` |
| `announced-term-falls-back` | error | The same | Beside 0.3.0 | `term_grows_with_the_first_membership_that_has_keys_only_once_it_is_committed` |
| `no_handover_with_old_coordinators`, `gateway_down_alert_silent_during_upgrade` | error | The same | Beside 0.3.0 | `refusal_of_a_release_before_0_3_names_its_key_and_the_upgrade_path`, since only nodes of 0.1.0 triggered these bugs |
| `publish-fails-before-added-gateway-starts` | bug | It publishes before the added gateway runs. | It starts first | `single_gateway_adds_two_others_only_once_they_run` |
| `rekey-beside-full-disk-stops-cluster` | error | The same | It starts first | `full_disk_blocks_a_removal_that_would_need_it_but_no_rekey` |
| `rekeyed-lost-disk-diverges` | error | It re-keys in place. | It starts first, and its disk is refused | `lost_disk_is_refused_under_a_new_key` |
| `emptied-gateway-forgets-editions` | error | The same | It starts first, on its own ports | `emptied_gateway_rejoins_after_both_of_its_first_peers_were_rekeyed` |
| `replaced-key-request-never-reauthorized` | error | The same | It starts first, on its own ports | `pending_request_of_a_replaced_key_is_signed_through_its_successor` |
| `follower_crash_during_rekey` | error | The same | None | `follower_that_hangs_during_a_rekey_restarts_without_a_declaration` (strengthened), `follower_restarts_at_each_stage_of_a_rekey` |
| `mistaken-addresses-cannot-be-corrected` | error | It expects a mistaken edition to be published. | It accepts the refusal | `rekey_in_place_and_mistaken_addresses_are_refused_and_can_be_corrected` (strengthened) |
| `new-address-needs-running-cluster`, `address_edition_needs_leader` | bug | They publish without a leader, and fail on 0.3.0 too. | `peer_addresses` | `peer_addresses_end_an_outage_in_which_no_edition_can_be_published` (strengthened) |
| `leaving-voter-blocks-election` | error | Its packet filter now drops the edition's entries in place of the joint membership. | An attempt failed to aim the filter | `leader_is_elected_when_only_a_leaving_voter_has_the_joint_membership`, in the simulation only |

## What the second runs and the comparison found

- **An outage that 0.3.0 has too.** The copy of `redefined_group_served` also submitted a request. On `4399e7c` and on 0.3.0, the gateway with the wrong file had the highest serial,
  got the leadership after 5 s, and signed nothing. `uncommitted_edition_of_a_higher_serial_loses_the_leadership_and_never_gets_it` covers the fix.
- **Two checks had gone with a deleted test:** that retention deletes only expired requests under load, and that it keeps evidence. The retention test has both again.
  With the period halved in the product, it reports a deletion at the age of 2.4 s of 4 s.
- **Only a state machine's test covered the leader that cannot verify the edition.** The first version of the new test expected a reinstated group to stall at that leader. With the transfer disabled it still signed, since
  an uncommitted edition refuses nothing. The test now waits for the transfer, and times out without it.
- **`proxy_repeats_revocation` passes, but no longer tests its bug:** it kills a gateway 0.6 s into a call that now returns at once. `stock_tool_haproxy_repeats_no_call_that_ignores_its_key` covers that rule.

## The intermittent script

`old-cluster-gateway-leads-restored-cluster` failed in the second pass, and passed when it ran again alone. Eight further runs of each build failed once on 0.3.0, never on `4399e7c`, and twice on `576c620`.

It resumes a paused gateway of the old cluster, and counts any 200 of `/readyz` as a join. In the logs of those three failures, the gateway names its old leader in the old term just after it resumes,
probably from heartbeats that had waited in its socket. It exits 5 s later as declared lost. No failing run lost a request or served the revoked token, so nothing was changed.

## After batches, regions and history segments

All scripts ran unchanged on `cebe09e`, with nine more for the outages of 0.3.0, six at a time on 4 CPUs of a machine with a load average of 100 to 400.
Of 163, 137 passed and 21 stopped at the changed procedures above. Nineteen of those passed in their second runs; the two without one are the same as before.
The 57 scripts on editions, upgrades, rollbacks and recovery also passed on `aa547be`, which has incremental editions. No failure was a regression.

| script | result | cause | second run |
| --- | --- | --- | --- |
| `index-manifest-bit-flip-drops-requests`, `damaged-store-spreads-by-snapshot` | error | After 30,000 requests the index has no table to damage. | It submits until there is one, at 50,000 and 75,000 requests. The gateway refuses the damaged list. |
| `unreadable-store-does-not-stop-leader` | error | No snapshot began within 20 s, while a benchmark had all CPUs. This was not traced, and six later runs reached the snapshot. **It also no longer tests its bug:** the value file whose reads it fails has been deleted by then. | With read errors on the present value files, the leader exits. With errors on the history segments, it transfers the leadership. The follower catches up both times. |
| `share-checks-expire` | error | Its 90 s ran out. On the starved CPUs, nearly all requests stayed pending for 50 s after a member's restart, probably until it had loaded its 4,000 groups. On 12 CPUs they took 6 s. | With a trace and 150 s: 8,000 exclusions of 8,000 and no dropped check, after 140 s when starved and 43 s on 12 CPUs |
| `hung_signers_stall_healthy_groups` | bug | The healthy groups' p90 wait was 3.7 s, against a limit of 2 s, while a benchmark had all CPUs. | 8 ms on 12 CPUs. On the starved CPUs it was 982 ms, and 67 ms in the control. |
| `replaced-key-request-never-reauthorized` | error, in its temporary copy | The copy waited for the added gateway's vote while the only group was below its threshold, which the witnesses' rule forbids. It passed only when it stopped the members early in the cluster's life. | It waits after the members' return, and passes six times of six. |

The gap between 982 and 67 ms is a real cost. The 13,000 stalled requests are dispatched again and again, about 1,700 dispatches a second in all, which takes 14% of a core in the leader and 8% in each coordinator.
That is harmless unless the nodes get less CPU time than that.

### Tests that the rewrites had replaced

Each test that lost lines between `ec35303` and `43ac3f0` in leadership transfers, dispatch, the signer's quotas and the arithmetic was compared with the code that remains.
The tests of dispatch and quotas are as strict as before. These rules had lost their tests, and each now has one that fails under the mutation.

| mutation | test |
| --- | --- |
| One empty report resets a route's confirmation, or none shortens it | `route_needs_the_coordinator_in_most_reports_but_not_in_all` |
| A pong never expires, or a stalled group causes no transfer | `stalled_group_moves_the_leadership_only_while_a_member_answers_a_follower` |
| The successor is the follower with the lowest index | `successive_transfers_skip_no_follower` |
| A case with enough stored accusations is never overdue | `inherited_case_moves_the_leadership_even_if_members_have_answered_an_earlier_leader` |
| The leader ignores pongs | `member_that_answers_pings_but_no_case_gets_no_route` |
| The self-check ignores the sign of x | `negated_nonce_yields_no_share` |

One mutation survived: a case that awaits objections is never overdue, however few members the leader has heard.

## Release 0.4.0

All 163 scripts ran once, unchanged, on `627b34f6`. About six ran at a time, beside up to six other runs, on 32 shared cores with a load average of 66 to 470.
136 passed, 24 stopped at a changed procedure or file layout, and three reported their bug for [another cause](#three-other-failures). No run lost a request or gave a wrong answer.
The script of the empty gateway that downloads snapshot after snapshot is not among them. Two scripts use a malicious member, which was compiled from the same commit, in one case after renaming a call to `list_encoded_commitments`.

Each of the 24 was ported again, with its timeouts and workload except as shown, and each port passed. A model also read each replacing test against its script. That model wrote the ports too, and no other one has checked them.

| script | what changed on purpose | port | test in this repository |
| --- | --- | --- | --- |
| `clock_jump_retention` | Retention follows the running time. | Its last step sets a period of 2 s. | `retention_follows_the_replicated_period_and_keeps_refusals` |
| `retry-refused-ignored-after-outage` | A cancellation is final. | It retries a refusal for the deadline. | `retry_replaces_a_refusal_after_an_outage` |
| `revoke-fails-after-revoking` | A revocation returns at once. | A proxy withholds the response until the gateway is killed. | `revocation_whose_response_was_lost_succeeds_only_for_a_token_that_existed` |
| `rejections_not_counted` | `/metrics` on `http_listen` needs a leader. | It reads `metrics_listen`. | `rejections_without_a_leader_are_counted`, `waiting_calls_of_one_token_are_bounded_and_block_no_other_token` |
| `redefined_group_served`, `group_list_ignores_binding` | A gateway that cannot verify the committed edition is not ready. | They wait for `manifest_mismatch`. | `empty_gateway_whose_file_redefines_a_group_serves_only_the_committed_key` |
| `stale_leader_stalls_requests` | The same | The same. That gateway became the leader, and gave the leadership up. | `leader_that_cannot_verify_the_edition_transfers_the_leadership` |
| `retention-drops-group-binding` | Links with 0.1.0 are refused. | It upgrades through 0.3.0, sets a period of 1 s, and waits for `manifest_mismatch`. | `retention_keeps_the_binding_of_a_request_of_command_version_1` |
| `upgrade_refuses_running_extract` | The same | It upgrades through 0.3.0. | `starts_after_an_upgrade_without_the_groups_of_other_signers` |
| `announced-term-falls-back` | The same | It starts from 0.3.0, which lacks the trigger. | `term_grows_with_the_first_membership_that_has_keys_only_once_it_is_committed`, and the refusal's test in the next row |
| `no_handover_with_old_coordinators`, `gateway_down_alert_silent_during_upgrade` | The same | The same | `refusal_of_a_release_before_0_3_names_its_key_and_the_upgrade_path` |
| `publish-fails-before-added-gateway-starts` | An added gateway starts before the publication. | It starts first. | `single_gateway_adds_two_others_only_once_they_run` |
| `rekey-beside-full-disk-stops-cluster` | The same | The same | `full_disk_blocks_a_removal_that_would_need_it_but_no_rekey` |
| `rekeyed-lost-disk-diverges` | The same | It starts first, and refuses its disk. | `lost_disk_is_refused_under_a_new_key` |
| `emptied-gateway-forgets-editions` | A new key runs beside the old one. | It starts first, on its own ports. | `emptied_gateway_rejoins_after_both_of_its_first_peers_were_rekeyed` |
| `replaced-key-request-never-reauthorized` | The same | The same, and it waits for the new voter after the members' return. | `pending_request_of_a_replaced_key_is_signed_through_its_successor` |
| `follower_crash_during_rekey` | The same | It starts first, on its own ports. In all six of its clusters the follower hung after the learner's addition and before the change of voters. | `follower_that_hangs_during_a_rekey_restarts_without_a_declaration`, `follower_restarts_at_each_stage_of_a_rekey` |
| `mistaken-addresses-cannot-be-corrected` | The publication checks a moved gateway. | It accepts the refusal. | `rekey_in_place_and_mistaken_addresses_are_refused_and_can_be_corrected` |
| `new-address-needs-running-cluster`, `address_edition_needs_leader` | A publication needs a leader. | They set `peer_addresses`. | `peer_addresses_end_an_outage_in_which_no_edition_can_be_published` |
| `leaving-voter-blocks-election` | The edition is in the log, so the joint membership is no longer the second long packet. | Its filter selects packets of 565 to 588 bytes. | `leader_is_elected_when_only_a_leaving_voter_has_the_joint_membership`, in the simulation |
| `index-manifest-bit-flip-drops-requests`, `damaged-store-spreads-by-snapshot` | After 30,000 requests the index has no table. | They submit until it has one, at 60,000 and 80,000 requests. The gateway refuses the damaged list. | `each_bit_flip_in_a_table_list_is_refused` |

The port of `leaving-voter-blocks-election` asserts its trigger: exactly two links stall, the leaving voter is sent the entry, and the leader does not commit it. The entry's packet has 580 or 584 bytes, the one before it about 552, and a probe 593 to 601.
The first filter, of 570 to 595 bytes, also dropped probes, and that assertion failed. With the narrower one, the port passed six runs of six, and its control passed.

Two scripts still pass without testing their bug. `proxy_repeats_revocation` has the test that is named above. A port of `unreadable-store-does-not-stop-leader` fails the reads of all present value files, and passed: the leader exits, and the follower catches up.

### Three other failures

| script | first run | further runs | cause |
| --- | --- | --- | --- |
| `old-cluster-gateway-leads-restored-cluster` | `/readyz` of the resumed gateway answered 200. | A copy that also calls it throughout failed 2 runs of 6, and 1 of 6 on 0.3.0. | [As before](#the-intermittent-script). The last 200 came 0.14 s after the resumption. Every read and submission with the revoked token got 503, also within that time. |
| `cheater_in_more_than_three_attempts` | 4 spoiled attempts at two coordinators. The run took 68 s in place of 14. | 2 in each of 12 runs with a trace, and 1 to 3 in six on 0.3.0. | Probably the known issue K1, through a slow disk. |
| `declined_release_starves_allowed_files` | 172 of 600 allowed files missed their deadline of 30 s. | Six runs, three of them on tmpfs, finished in 9 to 12 s, as did three on 0.3.0. | Probably the disk: at about that time, tasks waited for I/O 80% of the time. |

The last two runs had no trace, so their causes are inferred from copies.

- **The cheater.** Pausing the leader for 1 s, or the coordinator with the proof for 6 s, gave at most 2 spoiled attempts in six runs each, so those guesses were wrong. A delay in each fsync of every node reproduced the failure:
  3 and 3 attempts at 0.3 s, 7 and 10 at 1 s, and 20 and 23 at 2 s. A signer syncs its audit record before a statement's first share, so the invalid shares are late, and the leader dispatches again before any proof exists.
  The delay also lengthens the packet loss, to 4 and 6 s. On 0.3.0 the runs had 3 and 3 attempts at 0.3 s, and 7 in one at 2 s; the other three ended without a verdict.
- **The declined release.** Unlike in the original bug, the members had seen every allowed file that was refused. Refusals advanced in steps of 64 between stalls of seconds, as they do with a delay in each fsync.
  With 0.2 s, the allowed files were signed after 6 s, and after 12 s on 0.3.0. With 1 s they took 32 s, and 12 s on 0.3.0, in one run each. Those runs passed, so the failure itself was not reproduced. The control passed at 0.2 s, and at 1 s stopped at a status call that failed.

### A partial second pass

`82379d44` has a further fix in the gateway, so the scripts ran again on it, without the 24, at a load average of 200 to 2,500. The pass was stopped to free the machine after 113 verdicts.
111 scripts passed, among them all scripts for the bugs of 0.3.0 that ran in the first pass, and the three above. Two that had passed on `627b34f6` reached no verdict, at a load average of 330 to 625. Neither was traced or run again.

| script | result |
| --- | --- |
| `ban_dismisses_accused_cheater` | No group had f + 1 accusations. The script has about 0.25 s for them before the ban, and in the first pass only one group of 20 got them. |
| `share-checks-expire` | Its 90 s ran out, as they did on the starved CPUs of `cebe09e`. |
