# Comparing histories without term ids

**Problem.** A fork must not exchange entries with its cluster, and must stop once it is known, also before the raise that gives terms their ids. [It did neither](../bugs/fork-joined-its-cluster-during-the-upgrade.md).

A fork's membership lacks the replicas that its cluster added, or its boot gate would have asked them. So entries can pass in three ways only: the fork adds such a peer, follows one, or a boot gate copies from the other side.

## Options

| option | result |
| --- | --- |
| Without term ids, add only empty peers, and refuse a source that does not list the replica as a voter | Rejected by reasoning. It keeps the sides apart, but cannot stop the fork: after a purge, a former peer looks exactly like a removed one. A new gateway also copies the log before it is added, so it is not empty. |
| Compare node ids, and record the learners that a sole voter has removed, as 0.3.0 did | Each new case had needed another rule, and a fork that adds learners catches up with its cluster's ids. |
| Record which membership was in effect at each index | Chosen. A fork lacks the entry by which its cluster grew, whatever log ids it reuses. It is the file of 0.3.0, so a history that this release recorded still counts. |

## The rules

One function, `compare_with_peer`, serves the boot gate and the running replica. Two histories differ if one of these holds:

1. Their term ids conflict.
2. Without term ids on both sides, they have different memberships at one index, different payloads under one log id, or different committed log ids at one index.
3. The peer has committed more than this replica holds after a read barrier, or than the highest log of a sweep. This finds a fork that ends before the growth.

Memberships are recorded only up to the first term id, and ignored where both sides have term ids. So an edition costs no sync, and a file that a restore of 0.4.0 has left behind cannot cause a false conflict.

| question | answer |
| --- | --- |
| Which side stops? | The one whose voters all are, or were, voters of the other side, while that has a voter which it lacks. If each side has promoted other replicas, nothing tells which one went back. They refuse each other, and with term ids the witnesses stop both. |
| What if nothing is proven? | A peer that votes in its own log is added only if its last committed membership is known to be of this history. Release 0.4.0 reports no memberships, so such a peer needs an empty directory. |
| What if the fork runs 0.4.0? | It adds its former peers, and they list it as a member. But it has term ids and they have none, so they compare before they follow it. |
| Can a false verdict stop a cluster? | A replica that was declared lost gets no verdict. A verdict must repeat, since its calls could span a change of disk. The peer's commit index comes from a response that checks it against the log, because a replica that has just installed a snapshot has a state ahead of its log. |

## What remains

- A fork that never hears of a later edition meets nobody. Before the raise no witness has a checkpoint, so it serves until it gets the manifest or a signed header. What it acknowledges is lost to the cluster in any design.
- If several voters went back, restart without having synced their state, and have logged only entries of lower terms than the cluster's, nothing shows that those were committed. The gate replaces them, and mixes nothing.
