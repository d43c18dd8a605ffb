# Learners come before the edition

## Problem

The leader moved the voters towards whatever list it had loaded, and a list could name a gateway that had never run. To let a re-key reuse one machine, the old key left before the new one ran.
Three known issues followed: three gateways ran on two voters during a re-key, so a restart [stopped them](../bugs/restart-during-a-rekey.md) and a death could not be declared, and each restart without a leader waited for the gateway that never ran.
Letting a sweep omit such a gateway [lost requests](../bugs/omitted-gateway-had-joined.md).

## Decision

A publication first prepares its list, and the voters then become exactly the committed list. The rule that kept some unlisted voters ([double re-key](../bugs/double-rekey-shrank-the-quorum.md)) is gone with the intermediate sets.
The log entries are those of [the model](membership.md#the-model): learners, the joint membership, the new one. A unit test runs the planner on all 4,096 combinations of list, running and lagging replicas among five.

| question | chosen | rejected |
| --- | --- | --- |
| When a key becomes a learner | Once every new address has answered and a majority is up, so most failures add no entry. | One by one, and removing them after a failure: a crash in between leaves a learner that each sweep needs. |
| A learner that is still copying when the call ends | It stays while it is connected, for a minute after the last call. | Removing it with each failure: that ends its download, so a state that takes longer than one call could never be copied. Keeping it for good: a forgotten process would block a later restart. |
| Where the preparation is kept | In the leader's memory. After a leader change the learner is removed and added again, which restarts it. | In the log: a further entry and an expiry for a rare case that heals itself. |
| A listed learner dies after the commit | The old voters stay. | Promoting it anyway, which would replace a running voter by a dead one. |
| A `data_dir` under a new key | Refused at the start. | Tracking the disk's former key through fences and declarations, which took three special cases. |
| Whether a disk is incomplete | The gate's record. The log decides only for directories that lack it. | Deleting the log's own inference: a directory of 0.1.0 would be restored unchecked. |

## What failed

**Wrong guess: the leader can always reach a running new gateway.** A new gateway accepts only the keys of its own list, and the other gateways learn its key from the log. So if the list replaced the leader, nobody could add it.
The first test of a re-key showed that. Such a leader now hands over first. Sending the prepared list to the followers would also work, with one more message.

**Wrong guess: a leader always has a committed list to compare with.** The first edition is prepared before any is committed, so it never got a verdict. The crate's tests passed their configuration as
committed, and only the gateways' tests showed it. The leader now compares the first list with its voters.

**Wrong guess: a list that adds nobody needs no particular leader.** An edition added three gateways, and the next one, published at once, removed the three old ones. The new ones were still learners, so the
leader stayed, unlisted. No signer or coordinator accepted it, so the promotion was never witnessed and nothing was signed, while all six were ready. A list must now keep a voter that can lead.
Skipping the witnesses for an unlisted leader would also have ended that, but loses their protection. If the last listed voter dies before the promotion, the same outage lasts until it is replaced.

## Tests that changed

| former test | replacement |
| --- | --- |
| Two replaced keys of five leave one after the other | Both stay until both successors run. |
| A re-keyed replica declares its former key lost and keeps its disk (two tests) | `lost_disk_is_refused_under_a_new_key` expects the refusal. |
| Two of five are rolled back into a re-key | The same disks, reached by a removal and an addition. |
| Gateways fetch the edition that lists their new key | They start with it. |

Some earlier fault scripts publish before they start a gateway, or re-key in place, and now end at the refusal. These tests replace them.

| the script's bug | test |
| --- | --- |
| A follower's restart during a re-key stops the cluster | `follower_that_hangs_during_a_rekey_restarts_without_a_declaration`, `follower_restarts_at_each_stage_of_a_rekey` |
| A re-key beside a full disk stops it | `full_disk_blocks_a_removal_that_would_need_it_but_no_rekey` |
| A lost disk diverges under a new key | `lost_disk_is_refused_under_a_new_key` |
| Mistaken addresses cannot be corrected | `rekey_in_place_and_mistaken_addresses_are_refused_and_can_be_corrected` |
| A new address needs a running cluster | `peer_addresses_end_an_outage_in_which_no_edition_can_be_published` |
| Growth from one gateway times out | `single_gateway_adds_two_others_only_once_they_run` |
| An emptied gateway knows none of its peers | `emptied_gateway_rejoins_after_both_of_its_first_peers_were_rekeyed` |
| A replaced key's request is never authorized again | `pending_request_of_a_replaced_key_is_signed_through_its_successor` |

The script for a [leaving voter](../bugs/leaving-voter-blocked-the-election.md) finds the joint entry by counting long packets, and a committed edition now precedes that. The simulation's tests of the relay cover its case.

On a full tmpfs, `declare-lost` ended a peer of 0.3.0. With the preallocated file that peer keeps running, and the declaration succeeds.
