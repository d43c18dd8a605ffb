# Real power loss after the segments

## Questions

Written before the machines were started. SIGKILL keeps unsynced writes, and the last real power loss was under 0.2.0. Since then the store has
[segments](segments.md), and the signer has [one sync per share and compressed audit segments](audit-headers-and-archives.md).

1. Does the unchanged schedule of `scripts/fault_check` pass on idle, separate machines that really lose power? Its [last rehearsal](independent-check.md#a-rehearsal-with-batches-regions-and-history-segments)
   had 39% late requests and one changed bundle id. The schedule needs 14 machines.
2. Under a backfill, while history segments and compressed audit segments are being written, does a power loss lose a result (P2, P7) or an audit record (P10)?
3. Does a power loss during the upgrade from 0.3.0, while its requests move into segments, lose any?
4. Since the machines are up: what do 1% of real packet loss and 10 ms of jitter on the distant members' links cost?

A model that had written none of the system ran all of it on a `release` build of `f0b2448d`. The 14 virtual machines (AMD EPYC) had 4 CPUs for each gateway, 2 for each
machine of coordinators or signers, and 8 for the clients. A power loss kills the processes and drops unsynced writes.

## The unchanged schedule: no promise broken, but the time limit missed

All 82 steps and the restore succeeded, and no node panicked. **The check failed, since 64 requests missed the limit of 3 s.**

| measure | `f0b2448d` |
| --- | --- |
| P1: signatures; invalid | 140,551; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 |
| P2: requests stored and finished, equal on five gateways | 142,151 |
| P2, P9: timed requests; late | 120,530; **64** |
| P3, P4: pairs of a cheater and a group; excluded; honest members accused | 70; 70; 0 |
| P5: envelopes; reused nonces | 1,794,144; 0 |
| P6: bans | the equivocator |
| P7: replies to the load generator; calls of the recording client; wrong answers | 184,954; 105,377; 0 |
| P10: honest envelopes; without an audit record | 1,649,324; 0 |
| longest wait in seconds, when all nodes lost power for an outage of 10 s | 15.6 |
| restore: requests; bundles; seconds until five gateways were ready | 67,895; 71 of 71; 6.3 |
| falsifications detected | 37 of 37 |

Outside the declared outages, only one step made a request wait over 1 s. So the rehearsal's 39% came from its starved CPUs.

### The late requests: more syncs on a saturated disk

That step limits one machine with 30 signers to 50 disk operations a second. Its requests took up to 7.5 s, against 2.1 to 2.3 s under 0.2.0. The groups that waited for over 3 s had at most nine usable members
on other machines, so they needed that disk. A rehearsal cannot show this: it delays each sync by itself, and the signers do not queue for one disk.

The step then ran alone in fresh clusters, at 200 requests/s without adversaries. The programs were unchanged; symbolic links moved single files to a RAM disk.

| programs and files | longest wait of each run, s |
| --- | --- |
| `f0b2448d` | 6.9, 6.9, 6.9, 7.0 |
| 0.3.0, which has the header file and no checkpoints | 5.6, 6.1, 5.8, 6.3 |
| `f0b2448d`, checkpoints on a RAM disk | 5.2, 6.2, 6.5 |
| the header file filled with zeros beforehand, so that its sync changes no metadata | 6.1; 6.0 with checkpoints on a RAM disk |
| the header file on a RAM disk | 3.5, 3.1 |
| both on a RAM disk, which leaves the writes of 0.2.0 | 2.1, 2.0 |

Under `strace`, the header file's sync took 4.9 s at the median and the audit log's 1.2 s. With both files on a RAM disk, the latter took 0.4 s. A slow member gets further attempts of statements that it has already logged,
and their headers need the header file. The first guess was the checkpoints, and the second the file's growth; neither alone explains it.

So it is the product's fault, and 0.3.0 has it too, which was never run on such machines. A pass needs two changes: the headers of further attempts in the audit log's own write, which is a new kind of record
that P6 would rest on and that a coordinator could use to fill the disk, and fewer checkpoints on a slow disk. Neither was made on the day of the release. The limit stays, and the delay is a known issue.

### The changed bundle id

It did not recur, so it was reproduced with 15 signers, three gateways and one cheater in 60 groups. Members ignored the cases until a backup had been taken, and the cluster was restored after all 60 exclusions.

| backup | exclusions with another bundle, in three restores |
| --- | --- |
| before the cases (control) | 0, 0, 0 |
| with the open cases | 0, 0, 5 |

The restored leader decides an open case again, while it verifies the returned bundles one at a time, and the first to commit is final. That needs all members to be connected when the leader starts: with one gateway,
which leads before they reconnect, it did not happen. Every member was excluded again, and every bundle was proven. So no promise is broken, but the manual had named only a member that cheats again.
The check still compares ids, and so can fail when a case is open at the moment of the backup.

## Power losses under a backfill and during the upgrade

`experiments/backfill-power-loss` has the scenarios and a further checker. Each run lasted 200 s, with 15 signers in all 200 groups and `record-calls.py` beside the load. No time limit was judged.

- **Backfill.** All gateways lost power 8 times and all signers 8 times, once together with the coordinators. One loss of each role came about 2 s after a restart.
- **Upgrade.** 0.3.0 and its load generator ran at 1,200 requests/s. Three gateways were upgraded one at a time. Two partitions followed, the first between the releases, and then a power loss of all five.
  After the other two, all gateways lost power three times during the 43 s in which the old requests moved into segments. Then the coordinators and the signers' machines were upgraded in turn,
  the signers lost power while they compressed their old audit segments, and the gateways lost it once more.

| measure | backfill | upgrade |
| --- | --- | --- |
| requests acknowledged to the load generator; lost, or with another result | 598,500; 0 | 237,032; 0 |
| requests stored and finished, equal on five gateways | 603,639 | 241,973 |
| history segments on each gateway | 73 | 73 |
| calls of the recording client; wrong answers | 38,221; 0 | 40,798; 0 |
| keys submitted again and searched for, on each gateway; wrong answers | 20,000; 0 | 20,000; 0 |
| envelopes; reused nonces; without an earlier audit record | 6,258,796; 0; 0 | 2,575,993; 0; 0 |
| compressed audit segments; logs whose chain breaks | 444; 0 | 115; 0 |
| interrupted writes found at a restart: of audit files; of a gateway's term index | 22; 1 | 9; 0 |
| longest time without a signature, s | 6.7 | 7.4 |

No node logged an error or a repair. A file that was appended to without a sync was empty after every power loss, so the losses were real. In the upgrade, 3,237 requests got 429 in the 4 s after the third outage within 25 s.

The history checker's P10 has a gap that this run closed: a request that is retried after a power loss would write its lost record again. The further checker requires a record that is not later than the envelope.

`scripts/check/check-upgrade.py` also passed on one machine, with three and with five gateways and the Python client of 0.3.0. It cuts off a leader of each release while they are mixed.

### Not covered

- The machines keep direct writes and tear no block. The audit log uses direct writes, so these runs would not notice a missing `fdatasync` there, only in its compression and rotation.
- The five gateways lose power within about 0.6 s, and not at one instant.
- No restart found a history segment half written. An object store, retention and the header file's content were not checked.

## Lossy links

300 signers on six of the machines, 1,000 groups and 250 requests/s for 20 s, with two thirds of the signers 80 ms away and an MTU of 60,000. The runs alternated in one cluster. Times are in ms.

| links | p50 | p99 | p99, divided by the preceding control's p50 |
| --- | --- | --- | --- |
| control | 111, 100, 102 | 198, 130, 140 | 1.79, 1.29, 1.38 |
| 1% loss each way and 10 ms of jitter | 114, 124, 108 | 168, 188, 215 | 1.52, 1.87, 2.12 |

The target of 1.25 is missed, and the controls miss it too, so these machines cannot decide it. The loss caused almost no further attempts: at most 1.001 per signature. The controls' spread was not traced.

## The repeat on the last changes

Written before the machines were started again: does the schedule give the same result on the newest programs? And since a follower now [fetches entries in place of a second snapshot](../bugs/second-snapshot-after-a-transfer.md),
which the schedule's log is too short to reach: do followers that took that path hold the same state as the others?

The answers come from a `release` build of `82379d44`, on 14 other machines of the same sizes.

### The schedule: the same late step, and a false alarm

All 82 steps and the restore succeeded, and no node panicked. **The check failed twice: 61 requests were late, all at the saturated disk, and the restored cluster lacked one request's signature.**

| measure | `82379d44` |
| --- | --- |
| P1: signatures; invalid | 140,340; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 |
| P2: requests stored and finished, equal on five gateways | 142,195 |
| P2, P9: timed requests; late; longest wait outside an outage, s | 120,530; **61**; 7.5 |
| P3, P4: pairs of a cheater and a group; excluded; honest members accused | 65; 65; 0 |
| P5: envelopes; reused nonces | 1,881,537; 0 |
| P6: bans | the equivocator |
| P7: replies to the load generator; calls of the recording client; wrong answers | 185,470; 105,164; 0 |
| P10: honest envelopes; without an audit record | 1,727,534; 0 |
| longest wait in seconds, when all nodes lost power for an outage of 10 s | 14.0 |
| restore: requests; bundles; seconds until five gateways were ready | 67,909; 66 of 66; 7.6 |
| restore: calls that seemed to precede the backup, and whose outcome it lacked | **5**, for one request |
| falsifications detected | 37 of 37 |

The second failure is the check's own: it compares the backup's start, by that gateway's clock, with the replies' times, by the clients' clock. The five replies seemed to precede the backup by 16 to 24 ms.
But the gateway's clock was 62 to 73 ms ahead, as the acceptance times of 23 calls within 3 s of the backup show. So the first reply came at least 38 ms after the command had started, and the backup need not hold it.
The leader's own timestamp of the signature is also later than that start. The request was pending in the backup, and was refused as `restored`, as documented.
With the start moved by 62 ms, the smallest possible offset, the same record has no violation in 30,101 calls. The script was left as it is, and needs clocks that agree.

### Followers behind a purged log

`catch-up.toml` sent 20 MB/s to 2-of-3 groups for 290 s. One follower was cut off and another was killed, both for 120 s, and they returned over links of 320 Mbit/s. Later the leader was paused for 3 s.
Each follower downloaded one snapshot, of 3.4 GB in 65 s, and no second one. All five gateways then listed the same 120,039 requests, and the three checkers found no violation.
No log line shows the new fetch, so this run does not prove that it was used. The data was on a disk that keeps unsynced writes.

`check-upgrade.py` passed again with three gateways.

### Reading of the changes since `f0b2448d`

| question | result |
| --- | --- |
| The follower marks fetched entries as committed. Can they be uncommitted? | No. They end at the position that the leader has applied, and the source answers only while its log has that very entry. 0.3.0 answers in the same way. |
| Can a deposed leader's entries get in that way? | No. They pass through Raft as appends under its vote, and a higher vote ends the copy. |
| Did `MemberMask` change an encoding or a condition? | None was found in the protocol, the store and the gateway. The coordinator's part was read only up to its scheduler, and the signer's not at all. |
| Can a coordinator abuse the leader's signing delay of zero while a large message arrives? | It can keep a badly placed leader by sending one slowly. That costs time only. |
