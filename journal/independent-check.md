# The independent check on separate machines

The fault tests run on one machine, where SIGKILL keeps unsynced writes and a proxy stands in for the network.
This check was made by a model that had not written the system: it listed the promises, recorded the clients
while machines lost power and links, and judged the record twice, with the history checker and with
`scripts/audit-run.py`, which shares no code with it.

## What is promised, and what the record can show

| promise | history checker | audit script |
| --- | --- | --- |
| P1 | `ed25519-dalek` over the message that the client built | libsodium over the stored payload, which must have the key and size that were sent |
| P2, D1, D2, D3 (kept forever) | final state of one gateway | each acknowledged id is looked up, rotating over the gateways; their full listings must be equal |
| P3, B1, S1 | the Rust checker, and the injections | the Python checker; everyone excluded or accused by an honest member is an injected cheater of that group |
| P4 | all three senses | 6 honest accusers imply an exclusion; lists the cheaters that were not excluded |
| P5, N2, N3 | commitments per signer, across restarts | the same, and across the signers of a machine |
| P6 | packages per round | the banned coordinators are exactly the injected equivocators |
| P7, `api.md` (same id and bytes; no 404 after an acknowledgement) | every reply | every reply, and the stored result |
| P8 | signed messages against the history | signed messages against the stored payloads |
| S2 | a group with t usable members must finish | no request is left pending |
| S3 | a refusal needs its cause | a refusal needs 6 exclusions; there was no refusal, so S3 was only shown not to misfire |
| `replication.md` (a restart waits for all peers; a stale replica copies before it serves) | | read from the gateways' logs |

A record cannot show N1 (nonces never reach a disk) or the memory bound of D3. Tokens, manifest reloads and
retention were not exercised.

## The run

35 virtual machines in three sites: one for the load, 3 gateways, 4 coordinators and 27 for the 2,500 signers, of
which 18 are 80 ms away. The scenario is `soak` (600 s, 900 requests/s, 4,000 groups), with the gateways' own random
faults ending at 135 s, so that they never make a second disk stale during the faults below. A power loss kills the
machine's processes without closing their connections and drops its unsynced writes.

| start, s | fault from outside | lasts, s | longest wait of a request, s |
| --- | --- | --- | --- |
| 10 | a site is cut off from gateways and coordinators | 12 | 19 |
| 30 | a signer machine loses power | 5 | 2 |
| 45 | what coordinators send to a site is lost | 12 | 18, and 40 for a few that ran into the next fault |
| 65 | what a site sends is lost | 20 | 23 |
| 92, 105 | a coordinator loses power; another is cut off | 4, 15 | 1.2 |
| 125 | a whole site loses power | 5 | 8 |
| 150 | a gateway is cut off from everything | 12 | 1.6 |
| 168, 186 | a gateway is cut off from all nodes, or from its peers, but not from clients | 12 | 10 |
| 204, 219, 234 | one-way partitions between gateways | 10 | 10 |
| 250 | gateways are cut off from all signers | 15 | 0.8 |
| 275, 295, 315 | each gateway loses power, and its disk is copied | 3 | 1.6 |
| 340 | all gateways lose power | 3 | 10 |
| 370, 420, 520 | all gateways lose power; one returns with its copy, and another 8 s late | 10 | 18 to 21 |
| 465 | all coordinators lose power | 4 | 23 |
| 480 | each gateway is cut off from the others | 8 | 11 |
| 497 | what coordinators send to gateways is lost | 12 | 40, into the next fault |

The waits are read from every other second of the report. Without a site, the groups that have six or more members there stall.

## First run: failed

Signers on 8 of the 9 machines that lost power at 125 s, and the gateway that lost power at 295 s, never started
again: `known-groups.json` was empty. The next gateway to restart then waited at the boot gate, as designed, and the
service was down for the rest of the run.

The first guess, a missing fsync before a rename, was wrong. Each of these nodes had earlier been restored from a
copy made with `cp`. A node fsyncs what it writes, and never had a reason to fsync the files that it found. The gateway
had passed the boot gate and served for 160 s on a store whose version file and first tables existed only in the page
cache. An operator who restores a backup does the same, so the lab's copy was left alone and the node changed: every
role now fsyncs its whole data directory when it locks it (`existing_files_are_synced_at_start`). The first version
of the fix refused to start on a full disk, which `coordinator_with_a_full_disk_restarts_and_serves` caught.

After that gateway was emptied and refilled, all 262,030 acknowledged requests were found. Both checkers reported the
26,410 that were still pending for want of the dead site. Both also reported one exclusion without an offence: that
cheater's machine had written its digest before the offence. Records must be collected from a cluster at rest.

The lab's multi-machine mode had two faults of its own. A restarted `up` would have replayed every past fault at once,
and `report` rejected the copied injection records that its own documentation asked for.

## Second run: passed

The same scenario, seed and schedule, on 4fafcb6 with these fixes.

| measure | result |
| --- | --- |
| requests sent, acknowledged, signed, and found stored | 555,322 each; none refused or throttled |
| replies | 566,290 signed, 72,830 pending, 54,972 with 503; 310,493 calls had no response |
| invalid signatures, lost requests, conflicting replies | 0 |
| envelopes; reused nonces | 8,486,570; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 65; 65; 0 |
| bans | the one equivocator, after 52 ms |
| exclusion delay | p50 183 ms, longest 13.7 s |
| a stale gateway copies 0.9 to 1.3 GB and serves | after 30 to 46 s; the other two serve meanwhile |

Slow, but not wrong, and left as it was until [recovery-times.md](recovery-times.md):

- After a 12 s partition of a site, stalled groups resumed about 7 s after the heal. TCP's retransmission backoff is
  the likely cause; this was not traced.
- A gateway that clients can reach but its peers cannot holds a call for 5 s before its 503, and a request can meet it twice.
- After all coordinators restarted, a few requests waited 23 s although most were signed within 9 s. This was not traced.

## The repeat on the final code

One run of a release build of 696bbac, with the same machine layout, scenario, seed and schedule, by another model that had not
written the system. All 24 faults were applied. The history checker reports that P1 to P8 hold, from the records of 2,504 nodes.
The audit script reports 0 violations, and equal listings on the three gateways. No node stopped by itself.

| measure | result |
| --- | --- |
| requests sent, acknowledged, signed, and found stored | 555,322 each; none refused or throttled |
| replies | 566,290 signed, 56,842 pending, 61,836 with 503; 374,112 calls had no response |
| invalid signatures, lost requests, conflicting replies | 0 |
| envelopes; reused nonces | 7,796,918; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 61; 61; 0 |
| bans | the one equivocator, after 85 ms |
| exclusion delay | p50 241 ms, longest 16.8 s |
| latency over the whole run | p50 110 ms, p99 16.6 s, longest 38.4 s |
| a stale gateway copies 0.9 to 1.3 GB and serves | after 31 to 46 s; the other two serve meanwhile |

The longest outages, from every second of the report:

| start, s | fault | lasts, s | longest wait of a request, s |
| --- | --- | --- | --- |
| 497 | what coordinators send to gateways is lost | 12 | 38, into the next fault |
| 65 | what a site sends is lost | 20 | 23 |
| 10, 45 | a site is cut off, in both directions or one | 12 | 19 |
| 370, 420, 520 | all gateways lose power, and one returns stale | 10 | 19, 19, 16 |
| 480 | each gateway is cut off from the others | 8 | 13 |
| 465 | all coordinators lose power | 4 | 11 |

As in the second run, some requests from the partition at 497 s were still pending when the next fault began, 11 s after the heal.
[recovery-times.md](recovery-times.md) traces this.

The record decides P1 to P8, S1, the retention of D3, and the API's promises of one id, one result and no 404 after an
acknowledgement. It shows D1, D2, N2, N3 and S2 only by their effects: nothing lost, no nonce reused, nothing left pending.
It does not decide:

- N1, and D3's bounds on memory and restart time.
- S3, since nothing was refused, and B5's case of an equivocation that surfaces after an exclusion.
- That a stale gateway does not vote before it has caught up. Its log shows only that the copy precedes the open gate.
- Five gateways, torn blocks, full or failing disks, and clock jumps.
- Admission control (no 429 occurred), a key reused with another statement, tokens, client-signed authorizations, signer policies,
  `retention_days`, manifest reloads, and the SSHSIG and raw formats.
