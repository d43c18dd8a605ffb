# Learners come before the edition

## Problem

The leader moved the voters towards whatever list it had loaded, and a list could name a gateway that had never run. To let a re-key reuse one machine, the old key left before the new one ran.
Three known issues followed: three gateways ran on two voters during a re-key, so a restart [stopped them](restart-during-a-rekey.md) and a death could not be declared, and each restart without a leader waited for the gateway that never ran.
Letting a sweep omit such a gateway [lost requests](omitted-gateway-had-joined.md).

## Decision

A publication first prepares its list, and the voters then become exactly the committed list. The rule that kept some unlisted voters ([double re-key](double-rekey-shrank-the-quorum.md)) is gone with the intermediate sets.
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

## Tests that changed

| former test | replacement |
| --- | --- |
| Two replaced keys of five leave one after the other | Both stay until both successors run. |
| A re-keyed replica declares its former key lost and keeps its disk (two tests) | `lost_disk_is_refused_under_a_new_key` expects the refusal. |
| Two of five are rolled back into a re-key | The same disks, reached by a removal and an addition. |
| Gateways fetch the edition that lists their new key | They start with it. |
