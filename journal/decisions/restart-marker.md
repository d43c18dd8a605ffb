# A process restart beside dead peers

## Problem

The [boot gate](restart-beside-a-dead-peer.md) treats every start as a possible rollback. With two of five gateways away, no leader can let a third in, and a sweep needs the two.
So while a region was lost, one crash or upgrade stopped signing until an operator declared that region lost.

A restart whose disk is intact has forgotten nothing. The problem is to know that.

## Options

| design | verdict |
| --- | --- |
| The log suspends the dead gateways, and a sweep omits suspended ones | It needs no marker, and covers reboots. But only all three survivors together can safely end a suspension, so a majority that Raft would accept can be stuck. Not built. |
| A marker in memory holds the vote and the last log id | Safe with any number of old disks, and needed. But the marker itself can be old: a virtual machine is restored with its memory, or a key moves away and back. |
| The marker expires after 60 s | Safe only for a move that takes longer. A restored machine's clock goes back too, and an upgrade that takes 61 s needs an operator. Modelled, and rejected. |
| The marker holds the VM generation counter | Most hypervisors offer none, and it does not cover a move. Not built. |
| **Peers vouch that the marker is the last** | Chosen. It uses no clock. |

## The model

`tests/gate_model/marker.rs`. The first step adds a restart without a sweep to the Raft model, with any disk that the marker admits.

| marker | replicas | restarts | result |
| --- | --- | --- | --- |
| The vote and the log id | 3 | 2 | safe, 0.3 million states |
| The same | 5 | 1 | safe, 0.6 million |
| Only the vote, or only the log id | 3 | 1 | commit lost in 10 steps |
| An old one | 3 | 1 | lost in 9 steps |

The second step asks whether an old marker can be used. Two replicas restart, with their own marker, none, or one that was saved earlier.

| rules | replicas | stale at once | starts | result |
| --- | --- | --- | --- | --- |
| All | 3 | 1 | 6 | safe |
| All | 5 | 2 | 4 | safe, 18 million states |
| An age limit in place of vouchers, and a slow move | 3 | 1 | 3 | safe |
| The same, and a fast move or a memory snapshot | 3 | 1 | 3 | an old marker is used |
| A start may choose its vouchers | 5 | 1 | 3 | used: two starts ask disjoint pairs |
| A refusal is not remembered | 5 | 1 | 3 | used at the second try |
| G1 or G5 proceeds before the peers have seen the start | 5 | 1 | 3 | used |
| Before G5, peers that are starting count too | 5 | 2 | 4 | used |
| A voucher that is starting needs no vouchers itself | 5 | 2 | 4 | used |
| A replica keeps its sightings when it passes the gate | 5 | 2 | 4 | used |

The model refuted two designs that had seemed sound.

- **A resumed replica kept all its sightings,** since its marker was the last to run. But a later process that never passed the gate can have seen a peer's start, and been counted in that peer's sweep. It now keeps only those of its vouchers.
- **A starting voucher was checked by the same group.** Two restored markers and one peer that had missed both later starts agree with each other. The voucher's own vouchers do not, so they decide.

## Decisions

**The marker names the reachable voters,** whenever those form a majority with the replica. Any fixed majority is safe. The cost is that a gateway which was down before the region failed still needs the region.

**Each report has a number.** The model saves markers only between processes. A copy from a running process has an earlier number, which a voucher exposes if it heard that process 100 ms later.
A snapshot of a running gateway simply continues without passing the gate, as it did before.

**A confirmed marker only shortens the sweep.** The remaining peers still compare histories, deliver fences and stolen keys, and the witnesses still apply.

**A declaration is not stored.** After it, the survivors are each other's vouchers.

**It starts at command version 4.** A process of 0.3.0 would make promises without telling any peer.

## Cost

A log write adds one `pwrite` of about 600 bytes to a tmpfs, and no fsync. Each pair of gateways exchanges 20 reports a second, beside 200 heartbeats.
G5 now waits until a majority has seen the start, so a restarted gateway that reaches only the leader stays out while that partition lasts.

## Independent check

Five gateways ran as separate processes. No acknowledged request was lost, and no old disk passed the gate.

| case, with two gateways dead | result |
| --- | --- |
| 25 rounds of one to four restarts of any survivors, 20 to 600 ms apart, under load | Ready after each round, with all 712 acknowledged requests. |
| An old disk with the current marker, or with a peer's | It waits for the dead peers, at each of three starts in a row. |
| An old disk with its old marker, beside two peers that missed a commit while they were killed or paused | The same. |

`frostproof dev` and the lab left 8 KiB per gateway in `/dev/shm` at each run. Their supervisor now gives the nodes a directory, which it deletes unless it is itself killed.
Tests that start gateways without the supervisor still leave markers. The systemd unit and a directory shared with other users were only read.
