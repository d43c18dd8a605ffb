# The independent check on separate machines

The fault tests run on one machine, where SIGKILL keeps unsynced writes and a proxy stands in for the network.
This check was made by a model that had not written the system: it listed the promises, recorded the clients
while machines lost power and links, and judged the record twice, with the history checker and with
`scripts/check/audit-run.py`, which shares no code with it.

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

## The repeat on 696bbac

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

## The repeat on the release candidate

One run of a release build of 0c60e9a, by a third model that had not written the system. The layout, scenario, seed and 24 faults are
unchanged. Since 696bbac the store has a new format ([value-log.md](value-log.md)), so five power losses were added.

| promise since 696bbac | how the run tests it | result |
| --- | --- | --- |
| Values are synced before the index names them | All gateways also lose power at 356, 572 and 588 s | Every gateway started again, and nothing was lost |
| An interrupted snapshot install leaves the old state usable | Power fails 3 s into a download: on all gateways at 434 s, on the receiver at 534 s | Both downloads began again and completed |
| A gateway without a leader answers 503 early | The six partitions between gateways | The first 503 came 2.5 s after the cut, and 3.1 s when all three were apart |
| Links resume within 1 s of a heal; overdue requests fail over at once | The partitions at 10, 45 and 497 s | See the waits below |

The history checker reports that P1 to P8 hold, from the records of 2,504 nodes. The audit script reports 0 violations, and equal
listings on the three gateways. No node stopped by itself.

| measure | result |
| --- | --- |
| requests sent | 555,322 |
| acknowledged, signed, and found stored | 553,305 each; none refused |
| rejected with 429 and never acknowledged | 2,017; no honest signer signed any of them |
| replies | 564,243 signed, 66,753 pending, 468,833 with 503, 2,047 with 429; 906,857 calls had no response |
| invalid signatures, lost requests, conflicting replies | 0 |
| envelopes; reused nonces | 7,856,176; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 64; 64; 0 |
| bans | the one equivocator, after 138 ms |
| exclusion delay | p50 319 ms, longest 4.4 s |
| latency over the whole run | p50 128 ms, p99 23.0 s; a rejected request counts as infinite |
| a stale gateway copies 0.9 to 1.3 GB and serves | 18, 23 and 26 s after the start of the download that completed |

| start, s | fault | lasts, s | longest wait, s | on 696bbac |
| --- | --- | --- | --- | --- |
| 10, 45 | a site is cut off, in both directions or one | 12 | 14 | 19 |
| 65 | what a site sends is lost | 20 | 24 | 23 |
| 168 to 234 | a gateway is cut off from its peers, but not from clients | 10 to 12 | 2.6 to 3.4 | 10 in the second run |
| 340, 356, 572, 588 | all gateways lose power | 2 to 3 | 11, 7, 8, 7 | |
| 370, 520 | all gateways lose power, and one returns stale | 10 | 17, 17 | 19, 16 |
| 420 and 434 | the same, and all lose power again during the copy | 20 | over 30, and the 429s | |
| 465 | all coordinators lose power | 4 | 12 | 11 |
| 480 | each gateway is cut off from the others | 8 | 13 | 13 |
| 497 | what coordinators send to gateways is lost | 12 | 19 | 38 |

**The 429s are admission control as documented.** The outages at 420 and 434 s left only 2 s of service in 20 s, and about 19,500
requests were waiting when the gateways returned. That exceeds the 16,000 above which only nearly idle groups are admitted. The rejections fell on 13 groups:
12 took single requests, led by the busiest ones, and one release kept 188 of its 500 items, which is 1/64 of a group's limit. The load
generator does not retry a 429.

The earlier list of what a record does not decide still applies, except that 429s occurred. In addition, the run does not cover the
conversion of a version 1 store or the deletion of segments. Each payload was read back from one gateway, in rotation, and not from all three.

## The repeat on ced9ab8

One run of a release build of ced9ab8, by a fourth model that had not written the system, with the layout, scenario, seed and 29 faults of
the previous section. Two runs under overload followed on the same machines.

| change since 0c60e9a | what must still hold | how the runs test it |
| --- | --- | --- |
| Read barriers without a lock | An acknowledged key gets neither 404 nor 429, on any gateway and at any load | Resubmissions under overload, and every other reply |
| 2,048 requests in flight, in turns of 16 | Every acknowledged request finishes, and memory is bounded | 32,000 requests pending across leader changes |
| The sum check of stalled rounds | P3 and P4 | Cheaters and silent members in all three runs. No run pairs them deliberately |
| Commit pacing by CPU contention | D1 | Power losses of a busy leader. The interval was not observed |
| A lost `CURRENT` file is refused | A power loss does not cause that refusal | Every gateway started after every power loss. The refusal was not provoked |
| Four file splits | No change in behavior | All runs |

The history checker reports that P1 to P8 hold, from the records of 2,504 nodes. The audit script reports 0 violations, and equal
listings on the three gateways. No node stopped by itself, except the banned coordinator at its restart.

| measure | result |
| --- | --- |
| requests sent | 555,322 |
| acknowledged, signed, and found stored | 553,859 each; none refused |
| rejected with 429 and never acknowledged | 1,463, after the outages at 420 and 434 s; none is stored |
| replies | 564,813 signed, 57,900 pending, 445,977 with 503, 1,477 with 429; 1,073,577 calls had no response |
| invalid signatures, lost requests, conflicting replies | 0 |
| envelopes; reused nonces | 8,018,170; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 66; 66; 0 |
| bans | the one equivocator, after 78 ms |
| exclusion delay | p50 321 ms, longest 16.2 s |
| latency over the whole run | p50 124 ms, p99 19.7 s |
| a stale gateway copies 0.9 to 1.3 GB and serves | 14, 22 and 26 s after the start of the download that completed |

| start, s | fault | longest wait, s | on 0c60e9a |
| --- | --- | --- | --- |
| 10, 45 | a site is cut off, in both directions or one | 15, 14 | 14 |
| 65 | what a site sends is lost | 23 | 24 |
| 168 to 234 | a gateway is cut off from its peers, but not from clients | 2.4 to 3.1 | 2.6 to 3.4 |
| 340 and 356, 572, 588 | all gateways lose power | 12, 10, 9 | 7 to 11 |
| 370, 520 | all gateways lose power, and one returns stale | 20, 19 | 17, 17 |
| 465 | all coordinators lose power | 11 | 12 |
| 480 | each gateway is cut off from the others | 12 | 13 |
| 497 | what coordinators send to gateways is lost | 16 | 19 |

### Overload with gateway faults

A capacity search without records or adversaries found 5,072 requests/s at a p99 of 500 ms. Each run offered 15,200/s for 120 s, with a release of 500
every 30 s, 0.8% cheaters and 0.4% silent signers. The gateways have 4 CPUs each, and the network's tunnels take most of one.

The load generator submitted 10% of its keys twice, but never again while it knew one to be pending. So 32 more clients, in Python, sent
each of their acknowledged keys at once to both other gateways, as a POST and as a look-up, and later repeated older keys. Their calls are in the
history of both checkers. A third script compared every key with the full listing of each gateway.

- Run A: the leader lost power at 27 s for 5 s. A follower was cut off from all nodes, but not from clients, from 49 to 61 s. The other follower was
  cut off from 86 to 98 s, and the leader lost power at 90 s for 4 s, which left no majority. The load began 5 s late, behind its warm-up.
- Run B was added to explain A's throughput. It had no warm-up and no partition, and the leader lost power at 41 s and at 84 s, for 5 s each.

In both, the history checker passes, with P6 not exercised, and both scripts report 0 violations. No node stopped by itself.

| measure | run A | run B |
| --- | --- | --- |
| keys sent | 1,914,684 | 1,843,576 |
| acknowledged, and signed on all three gateways | 340,373 each | 279,526 each |
| replies after an acknowledgement; 404 among them | 708,944; 0 | 702,442; 0 |
| of these, for keys without overlapping calls; 429 among them | 620,262; 0 | 622,726; 0 |
| POSTs of the Python clients after an acknowledgement; 429 among them | 23,351; 0 | 29,087; 0 |
| keys that got only 429; stored | 1,462,306; 0 | 1,553,916; 0 |
| keys with a failed call or a 503, and never acknowledged; stored | 112,005; 0 | 10,134; 0 |
| cheaters; excluded; exclusion delay, p50 and longest | 39; 39; 1.0 and 15.6 s | 47; 47; 2.1 and 12.5 s |
| most pending requests, against a limit of 32,000 | 32,435 | 32,371 |
| largest gateway, peak resident | 1,100 MB | 866 MB |
| from acceptance to result: p50, p99, longest | 2.9, 126, 127 s | 5.0, 116, 125 s |
| signatures that reached the load generator during the load | 1,604/s | 1,969/s |

In run A, 128 keys that were submitted to two gateways at once got a 429 on one after the acknowledgement on the other. For 110, the rejected call
was sent before that acknowledgement, which is allowed. The history does not record when a repeated call begins, so the other 18 are undecided.

The slowest requests waited for the whole overload, as equal turns per group predict ([overload.md](overload.md)).

### Throughput collapses after a leader change under overload

No promise sets a rate, but T10's 90% of the capacity is missed on these machines, and by far after a leader change.

| run | span, s | leader | finished/s | of the capacity |
| --- | --- | --- | --- | --- |
| A | 6 to 27 | the first | 3,682 | 73% |
| A | 28 to 89 | the second | 783; fewer than 10 in 20 of these seconds, 10 of them consecutive | 15% |
| A | 99 to 120 | the third | 4,465 | 88% |
| B | 0 to 40 | the first | 3,121 | 62% |
| B | 41 to 84 | the second | 1,052; fewer than 10 in the first 10 seconds | 21% |
| B | 85 to 120 | the third | 2,168 | 43% |

Each election took under 1 s. The first guess was a slow machine, but B's collapse was on the machine that had led best in A. What was measured:

- The coordinators went on starting attempts while the leader finished nothing (A), and their links to it stayed up.
- In B's stall, 518 kB stayed unread in the leader's four coordinator sockets, and up to 1,839 signer sockets had unread data.
- The leader dispatched 1,700 to 6,000 requests a second again, far above the retry budget. A's second leader did so 57,000 times in 60 s.
- The leader's machine had about 3.2 of its 4 CPUs busy.

The likely cause comes from reading the code, and no experiment has confirmed it. All 2,504 links of a gateway share one channel of 256 events, whose waiting
senders are served in order, one frame each. Once it is full, a coordinator delivers one result per rotation of the signers' header reports. After 400 ms without a frame it
counts as stalled, and its requests fail over outside the retry budget. Signing them again produces more header reports. The channel is as old as the gateway
process; 0c60e9a was not run under this load. A channel for the coordinators alone, polled first, would test the explanation.

The earlier list of what a record does not decide still applies, except for admission control and memory under overload. The overload runs had no stale disk,
no coordinator or signer fault, no `backfill` priority, and no payload above 4 KiB, so they did not reach the limits on pending bytes.

## The repeat on ac1d608

ac1d608 gives the coordinators their own event channel. A fifth model that had not written the system repeated the full check and run B on a
release build, on 35 other machines with the same layout. No promise was broken. The change shortens the stall after a leader change, but does not remove the slowdown.

In both runs the history checker passes on the records of 2,504 nodes, with P6 not exercised in run B. The audit script reports 0 violations, and so does the
comparison of run B's keys with the gateways' listings. No node stopped by itself, except the banned coordinator at its restart.

| measure | full check | run B |
| --- | --- | --- |
| keys sent | 555,322 | 1,836,124 |
| acknowledged, signed, and found stored | 555,227 each | 294,755 each |
| never acknowledged | 95, rejected with 429 | 1,541,369; none is stored |
| replies after an acknowledgement; 404 among them | 62,908; 0 | 605,456; 0 |
| of these, for keys without overlapping calls; 429 among them | not counted | 530,637; 0 |
| envelopes; reused nonces | 7,600,034; 0 | 3,326,877; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 74; 72; 0 | 45; 45; 0 |
| exclusion delay, p50 | 318 ms | 5.0 s, and 17.1 s at most |
| bans | the one equivocator, after 92 ms | none |
| p50 and p99 | 133 ms and 17.9 s, at the client | 4.9 and 126 s, from acceptance to result |

The two pairs without an exclusion are one signer's two invalid shares at 68 s, while everything that its site sent was lost. The history checker
counts them as neither observed nor excluded, which P4 allows. In run B, 41 keys that were submitted to two gateways at once got a 429 after the other
acknowledgement. For 40 the call was sent before it, and one is undecided. Run B's load generator fell behind its schedule by 1.9 s at p99.

The longest waits in the full check are within 2 s of those on ced9ab8, or shorter, wherever the report gives one. It gives none for the outages at 370 and
420 s, in which requests got a 429. The stale gateways served 22, 24 and 43 s after the start of the download that completed. A power loss of all gateways fell into the last of these spans.

### What the separate channel gains

Run B was then repeated six times on the same machines, alternating the builds, without checkers. The figures come from the gateways' metrics, sampled
about once a second. The leader lost power at 41 s, and again between 84 and 91 s. The first row is the checked run above, which is not part of a pair.

| build | finished/s under each leader, in order | finished/s after 41 s | redispatches after 41 s | longest span below 100/s, s | all such spans, s |
| --- | --- | --- | --- | --- | --- |
| ac1d608, checked | 2,421; 1,329\*; 2,615 | 1,853 | 16,231 | 2.8 | 5 |
| ced9ab8 | 3,803; 112\*; 4,370; 978\* | 1,256 | 28,001 | 17.3 | 34 |
| ac1d608 | 3,357; 580\*; 4,722 | 2,284 | 7,633 | 3.4 | 18 |
| ced9ab8 | 4,593; 2,293\*; 4,228 | 3,042 | 15,573 | 4.7 | 7 |
| ac1d608 | 4,056; 1,620\*; 4,038 | 2,569 | 8,693 | 2.3 | 3 |
| ced9ab8 | 2,609; 1,739; 10; 3,263 | 1,877 | 41,621 | 12.7 | 25 |
| ac1d608 | 2,442; 2,288; 2,129 | 2,166 | 27,896 | 1.9 | 4 |

\* The leader was the slowest machine, which lost about 0.5 of its 4 CPUs to its host. The other two lost up to 0.2.

- **The long stalls are gone.** The longest span below 100/s is 1.9 to 3.4 s, against 4.7 to 17.3 s, and redispatches fell by half.
- In two of the three runs of ced9ab8, a leader heard from no coordinator for 8 s and transferred the leadership, hence the fourth figure. That did not happen on ac1d608.
- **No gain in throughput is shown.** The means after 41 s are 2,340 and 2,058/s, but the ranges overlap, and ac1d608 lost the second pair. Over all 120 s they are 2,628 and 2,581/s.
- **A new leader can still be slow.** In six of eight leader changes on ac1d608 it started at about 1,000/s or less, for 3 s to over 30 s. The worst term averaged 580/s for 44 s.
  Meanwhile 490 to 660 kB stayed unread in its coordinator sockets, as before, and over 2,100 signer sockets had unread data.
- Before the first fault, ac1d608 was 6 to 12% slower in each pair. The builds' own runs differ by up to 76%, and the leader was the same machine in only one pair, so this neither shows nor excludes a cost.

So the shared channel explains the complete stalls, but not the whole slowdown. An untested guess for the rest: the coordinators' link tasks and the driver still wait in one runtime
behind the tasks of 2,500 signer links, while those deliver their header reports to the new leader.

**The gateways' CPUs limit the throughput here.** Before any fault the leader's machine had 3.2 to 3.4 of its 4 CPUs busy, and 2.6 in the fastest run. In the checked run that was
0.9 in the runtime that runs the driver, 0.65 in the HTTP threads, and 0.5 in the network's tunnel. The followers had 2.0 to 3.4 busy. The sampled coordinator and
signer machines used about 0.7 of their 2 CPUs, and the load generator's 5.7 of 8. When that run's load ended, its last leader finished about 4,900/s, against 2,615/s while
the gateways were also rejecting requests.

The capacity was not measured on these machines, so the rate of 15,200/s is only nominally three times the capacity, and these runs do not decide T10. Run A was
not repeated. The earlier lists of what a record does not decide still apply.

## The check of 0.2

A model that had written none of the system checked a release build of 276e37e. No safety promise was broken in any run. The check
found four faults of progress or procedure: two are fixed, one is reduced, and one is open.

### Method

14 virtual machines: 5 gateways and the clients on 4 CPUs each, 4 coordinators on three machines of 2 CPUs, and 150 signers on five of 2 CPUs,
40 ms away. The load generator sent 200 requests/s to 200 groups, and a release of 200 every 30 s. Beside it, `scripts/check/record-calls.py` made
about 180 calls/s with no code of the shipped clients. It sends each of 10 keys a second to all five gateways, which times the service apart from any failover rule.

Three checkers judged each run: the history checker, `scripts/check/audit-run.py`, and the new `scripts/check/check-calls.py`. With `--self-test`, the last
falsifies the real record in 13 ways. Each was detected, and each of its 19 rules failed at least once.

| promise | decided by |
| --- | --- |
| P1, P2, P7 | all three; `check-calls.py` compares each key's calls in real-time order, and with the listings of all five gateways |
| P3 to P6, P8 | the history checker and the audit. A request with a revoked or out-of-scope token counts as never submitted. |
| P10 | the history checker alone, on the audit logs that survived the power losses |
| P9 | the waits of other groups beside a stuck group and beside large payloads |
| D1, D2, and D3's retention | their effects: nothing acknowledged is missing, and no reply goes back in time |
| `api.md`: 422 for a reused key, final cancellations, a cause for each refusal, token scope, 401 after a revocation's 204 | `check-calls.py` |
| `gateways.md`: a backup holds all that was acknowledged before it | `check-calls.py --backup-unix-s` on the restored cluster |
| `gateways.md`, `setup.md`: editions, membership changes, declaring a gateway lost | following each procedure under load |

The audit used to accept a signer's message only if its request ended as signed, which is wrong once requests are cancelled or refused. It now
rebuilds those payloads from their keys (`scripts/check/lab_payload.py`), and still matches every message by its hash.

### Results

Run A had eight kinds of malicious or slow signer, and a coordinator that forged, dropped and then equivocated. Run B had cheaters, six of them
in one group, and an equivocator.

| measure | run A, 330 s | run B, 370 s |
| --- | --- | --- |
| requests stored and finished, equal on five gateways | 77,201 | 98,933 |
| calls of the recording client | 61,593 | 65,282 |
| of these, 401 for a revoked token; 422 for a reused key | 5,242; 6,787 | 6,504; 8,293 |
| envelopes; reused nonces | 1,761,325; 0 | 1,904,371; 0 |
| honest envelopes; without an audit record | 1,614,153; 0 | 1,848,610; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 121; 121; 0 | 72; 72; 0 |
| the equivocator was banned after | 7.0 s, during a partition of gateways from signers | 266 ms |
| requests of 8 MiB; signed | none | 31; 31 |
| violations | 0 | 0 |

The tables list the schedule and every gap in signing of over 1 s. A gap is a span without any outcome, and a wait is that of a small
request outside the stuck group. Each is the worse of the two clients' figures, and an empty cell is under 1 s.

| run A, s | fault | lasts, s | gap, s | longest wait, s |
| --- | --- | --- | --- | --- |
| 6 | a gateway is cut off from everything | 6 | | |
| 16, 23, 30, 46, 54 | power loss of three gateways in turn, two coordinators, and two gateways at once | 3 to 5 | | |
| 37 | a signer machine loses power, with a fifth of the signers | 4 | | 5.5 |
| 65, 77, 89 | all gateways, all signers, all coordinators lose power | 3 | 4.1, 4.2, 5.2 | 8.4, 7.5, 7.4 |
| 101, 111 | one-way partitions of two gateways from three | 6 | | |
| 121, 132 | partial partitions; in the second, four gateways reach only the fifth | 6, 8 | | |
| 148 | gateways are cut off from all signers | 8 | | |
| 162 | the leader and three followers are cut off from all coordinators | 6 | 1.2 | 1.7 |
| 173 | what coordinators send to gateways is lost | 5 | 5.6 | 8.1 |
| 185 | two gateways and two coordinators are cut off from the signers | 6 | | |
| 196 | a gateway is dead, while three others lose power in turn and return with an old, an empty and an intact disk | 36 | | |
| 242 | all gateways lose power; one returns with an old disk, one with an empty disk, and two late | 6 | 7.6 | 11.4 |
| 264 | all nodes lose power | 5 | 7.1 | 9.3 |
| 281 | each gateway is cut off from the others | 5 | 5.6 | 9.0 |
| 294 | what two signer machines send is lost | 6 | | 8.3 |
| 309 | two gateways and two coordinators are cut off together | 8 | | |

| run B, s | fault or change | lasts, s | gap, s | longest wait, s |
| --- | --- | --- | --- | --- |
| 3 | 22 requests of 8 MiB and 42 of up to 2 MB | 40 | | |
| 30 | all gateways lose power meanwhile | 2.5 | 3.7 | 6.9 |
| 55 | six members of a group are paused; it gets nine requests of 8 MiB and 13,010 small ones; the leader loses its disk | 45 | | 1.2, for one release |
| 86, 144, 232 | the leader and three followers are cut off from all coordinators, to choose the next leader | 3 | 1.1, 1.2, 1.4 | 2.0, 1.5, 1.9 |
| 134, 153, 174 | the leader has 100 ms of delay, 20 disk operations/s, 10% packet loss | 7 to 8 | | |
| 185 | two coordinators have 300 ms of delay | 7 | | |
| 195 | a signer machine has 50 disk operations/s | 8 | | 1.6 |
| 210, 228 | a backup; an edition replaces the banned coordinator | | | |
| 238 | an edition removes the leader | | 3.4 | 5.1 |
| 255, 285 | editions add a gateway while another is dead, and re-key one | | | |
| 308 | all gateways lose power | 2 | 2.5 | 4.7 |
| 318 | a signer machine loses power | 2 | | 3.9 |
| 328 | all gateways lose power; one is declared lost, and rejoins later with an empty disk and the first edition | 6.5 | 7.7 | 12.9 |

All 1,024 replies with 429 went to the stuck group. After run B, all gateway disks were emptied and the backup of 61,991 requests was restored. Five gateways
were ready after about 13 s. They held every request that the recording client had seen acknowledged before the backup, all 72 exclusions, and the
ban, which was later than the backup. The old admin token got 401.

### Faults found

| fault | evidence | state |
| --- | --- | --- |
| Needless handovers | On 211cb98 a signer machine lost power, and the leadership moved three times in 3.2 s. Followers reported the dead members as reachable. | Fixed in 3d12c20. No handover followed that fault again. One still often follows a restart of all gateways. |
| A re-keyed gateway cannot start | On 2f363c9 it was removed before it had the edition with its new key. After the next power loss, all gateways waited for it for 70 s, until the edition was installed by hand. The test had shared one manifest file. | Fixed in 3e7391a, and confirmed twice. |
| Large payloads stall small requests after an outage (P9) | On 2f363c9, after run B's first power loss, small requests took up to 18 s at the median and 57 s at most. | [Reduced](large-payload-backlog.md). On 276e37e the longest wait was 6.9 s above, but 19.6 s in a rehearsal with SIGKILL. |
| The handover backoff delays a needed handover | The removed leader asked to hand over at 238.7 s, and did so at 241.6 s, 8 s after the previous handover. Each handover within 64 s of the last doubles that time, even if it helped. By the code, the gap can reach 32 s. | [Fixed](gateway-failover.md#handovers-that-signing-needs). |

A third run of the large-payload outage on 276e37e sampled the machines. All five signer machines had no idle CPU for 3 to 7 s, and in the first 2 s the
two sampled coordinators started 1.5 retries per first attempt. So retries still add load to saturated signers. A burst of eleven requests of 8 MiB without an outage
did no harm even on 2f363c9: the p99 of small requests was 207 ms.

The first run B also had two mistakes of the check itself. Its signers had not approved the new gateways, so they declined those requests, as documented,
and 100 of the recording client's requests exceeded its 90 s. All finished after the approval. And its first snapshot was taken before the cluster was at rest.
`check-calls.py` failed on both.

### Not covered

- The full topology, overload, and the archive's build profile.
- N1, and D3's bounds on memory and restart time.
- Torn blocks, full disks, clock jumps, and stale disks on a majority.
- Stolen gateway keys, adding a group, client-signed authorizations, signer policies, expiring and read-only tokens, retention, and formats other than DSSE.
- Nodes of release 0.1.

## The scripted check of 0.2.0

Another model that had written none of the system turned the method above into `scripts/fault_check`, and ran it twice unchanged: on
4636409, and on the frozen code.

### Method

The machines are those of the previous check, with 8 CPUs for the clients. One run lasts 555 s and has the 80 steps of `schedule.txt`, and a
restore after them. The gateways run the `frostproof` program, and the other nodes run under the lab's recording hooks. New since the previous check:

| promise | how the run tests it |
| --- | --- |
| P2, progress | A request of up to 64 KiB must finish within 3 s, or within 10 s of the end of a declared outage. These limits are the check's own, and were set before the first run. An outage is a span in which some group lacks a majority of gateways, a coordinator or t members. |
| P8 | An edition lists a requester that no member approves. Its requests are acknowledged, and none may be signed. Other requests carry client-signed authorizations, and copies of them for other payloads. |
| P9 | Beside the timed groups, one has six paused members and 13,000 requests, one has six members that withhold their shares, and four get payloads of up to 8 MiB. |
| S3 | Five of the six refusal codes occur, and each refusal must have its cause. |
| `api.md`, tokens | Expired and read-only tokens, besides revoked ones and those of another group. |
| `gateways.md`, restore | The backup precedes the ban, some exclusions and all editions. The restored cluster must hold everything acknowledged before it and all bundles, reject the old token, and sign. |

Each run also falsifies its own record. `check-calls.py` gets 21 mutations, which together break each of its rules. The history checker and the audit get one
record with a reused nonce, an unknown message without an audit record, a wrong signature, a lost request, missing and misdirected exclusions, a
misdirected ban and a refusal without a cause. Nine promises of the first and seven rules of the second must then fail. P4b to P4d are falsified only in the history checker's unit tests.

The first rehearsal found a false alarm in the audit. It knew only acknowledged requests, so it reported 14,261 signed messages whose requests were stored although
their clients had got 503. It now takes those from the gateway's listing, if the history shows that they were sent.

### Rehearsals on a starved machine

Both rehearsals ran all nodes on 20 CPUs, beside builds and tests, at a load average of 300 to 600. They say nothing about speed, and the loads differed. No safety rule was broken, apart from that false alarm.

- On 6f1aa23 the leader changed every few seconds, and for about five minutes 80 to 100% of the recording client's calls got 503 or no response in most intervals of 10 s. It recovered when the load fell. This was not traced.
- On 0038b2e, with the new election backoff, there were 25 leaders, and 11,748 of 120,530 timed requests missed their limit. The longest wait was 34 s.

### Results

Each pass was one run of a `release` build on fresh machines, and all 80 steps took effect. No promise was broken in either, and no node panicked. The first pass
exceeded the check's own limit on progress once. The second had no violation.

| measure | 4636409 | 3cda8b5, frozen |
| --- | --- | --- |
| requests stored and finished, equal on five gateways | 141,926 | 141,946 |
| acknowledged to the load generator; lost | 127,102; 0 | 127,102; 0 |
| calls of the recording client | 104,173 | 103,946 |
| signatures; invalid | 140,563; 0 | 140,497; 0 |
| envelopes; reused nonces | 1,769,969; 0 | 1,707,907; 0 |
| honest envelopes; without an audit record | 1,628,247; 0 | 1,569,452; 0 |
| pairs of a cheater and a group; excluded; honest members accused | 70; 70; 0 | 69; 69; 0 |
| bans | the equivocator | the equivocator |
| acknowledged requests of the unapproved requester; signed | 84; 0 | 94; 0 |
| requests of 8 MiB; signed | 33; 33 | 33; 33 |
| timed requests; late | 120,530; 1 | 120,530; 0 |
| restore: requests; bundles; seconds until five gateways were ready | 67,846; 71 of 71; 14.5 | 67,859; 70 of 70; 13.2 |
| falsifications detected | 37 of 37 | 37 of 37 |

The load generator's count is the same because its seed fixes the requests, and the paused group rejected 1,009 of them with 429 both times.

The table gives the longest wait of a timed request, in seconds, for the worse of the two clients. A wait in an outage includes the outage.

| scheduled at, s | fault | lasts, s | 4636409 | 3cda8b5 |
| --- | --- | --- | --- | --- |
| 25 | all gateways lose power, with over 80 MiB of payloads pending | 3 | 8.8 | 6.7 |
| 56 | all coordinators lose power, with 86 MiB | 3 | 7.9 | 7.9 |
| 179 | the leader has 100 ms of delay | 7 | 1.3 | under 1 |
| 227 | a signer machine has 50 disk operations/s | 7 | 2.3 | 2.1 |
| 263 | four gateways reach only the fifth | 7 | under 1 | 1.0 |
| 295 | what coordinators send to gateways is lost | 5 | 6.7 | 6.6 |
| 317 | a signer machine loses power | 3 | 4.9 | 5.2 |
| 395 | all gateways lose power; one returns with an old disk, one with an empty disk, and one late | 7 | 9.7 | 10.3 |
| 400 to 460 | none: requests in the unapproved requester's group | | 3.3 | 2.9 |
| 484 | each gateway is cut off from the others | 5 | 7.6 | 7.5 |
| 500 | what two signer machines send is lost | 5 | 7.2 | 6.5 |
| 517 | all nodes lose power, and one gateway is declared lost | 10 | 14.8 | 13.7 |

No other step made a timed request wait over 1 s. That includes both stuck groups, a wiped and a paused leader, the leader's zone, a leader with a slow disk or
packet loss, the other one-way and partial partitions, three restarts while a gateway was dead, and the changes of membership.
So the waits of tens of seconds after an outage with large payloads did not recur. The large payloads of those two backlogs took up to 19 s, and 18 s on the frozen code.

| finding | evidence | state |
| --- | --- | --- |
| A requester that the members decline delays the other requests of its own group. | In each pass, 3 of that group's 56 approved requests waited 1.2 to 3.3 s outside any outage. The likely cause is the group's open circuit, which suspends all its requests. It was not traced. | [Fixed](unapproved-requesters.md) for requests of another requester or format. |
| A request of 8 MiB can cause an election. | One in the first pass, at 11.6 s, and two in the second, at 23.2 and 88.7 s. Each came within about a second of such a request, with no fault on a gateway. No timed request waited over 1 s for it. The cause was not traced. | Open. |
| `manifest publish` takes 10 s if the edition removes the gateway that receives the call. | In both passes. The others close their links to it, so it never learns that a majority has the edition, and the command then moves to the next gateway. | `gateways.md` now says to publish through a gateway that stays. |

The check had one fault of its own. Its rehearsal signalled saved process ids after those processes had exited, and probably killed a process of an unrelated test. It now compares the start times.

### Not covered

- The full topology, overload, and the archive's build profile with its separate signer program.
- N1, and D3's bounds on memory and restart time. P10 is decided from the audit logs that survived the power losses.
- Every signer and coordinator lost power, so the history checker waives the clauses of P4a and P6 that need a node that never crashed. The audit's rules apply without that condition.
- Torn blocks, full disks, clock jumps, stale disks on a majority, and stale disks of signers.
- Stolen gateway keys, adding a group, policy hooks and rate limits, retention, formats other than DSSE, and nodes of release 0.1.

### Reading of the changes

The same model read the changes to `crates/` from 6f1aa23 to the frozen code, except for most of the lab's. It opened the sources of openraft and `futures`, and relied on what it
knew of the other libraries.

| question | result |
| --- | --- |
| Raft's election timer is now switched off during a backoff. Does that stop a handover or a ranked candidate? | No. With `enable_elect` off, openraft 0.10.2 still grants votes, takes a transferred leadership and obeys `Trigger::elect`. The boot gate does not use that switch. |
| Can the append window deadlock inside `buffered`? | No. `Buffered` polls the calls in flight while its input is pending, and a finished call drops its permit. An append above the window takes all of it. |
| Is a log segment that has grown past its preallocation durable? | Yes. `fdatasync` covers a changed length. |
| Does the signer's index of recent headers keep `HashTable`'s contract? | Yes. `insert_unique` rehashes only entries that are already in the queue. |
| Can a share leave before its record is synced, now that more syncs run on the signing thread? | No. Only the choice of the thread changed. |
| A large exclusion is now proposed apart from small commands. Can it commit after a ban that overtook it (P6)? | No. The ban closes the coordinator's cases, and the store applies an exclusion only to an open case. |
| A link now yields after four reads or writes. Is it woken again? | Yes. The first poll of `yield_now` schedules the wake-up, which outlives that future. |
| Can a member lengthen its own timeout? | Now it can, by answering other packages: by one margin for each round that it owed at its selection. The limit was fixed at the selection before. The gateway's hedge still applies. |

| changed test | verdict |
| --- | --- |
| `many_large_cases_wait_for_slow_signers_and_close_no_link` | Weaker in one respect: the kernel's timeout may end a paused signer's link. Any other end still fails it. |
| The history scenario's two faults in either order; the closed gate with the default timeout; seven commands before a log write fails; no check of a freed process id | As strict. |
| Withheld large packages | Stricter: the count of copies is exact. |
| The exclusion delay skips shares sent around a coordinator's pause or partition | A weaker figure, but the skipped shares are counted, and the history checker's P4 is unchanged. |

## The final code of 0.2.0

The simulator's search then led to one changed line in the gateway ([simulator.md](simulator.md)). A further model, which had written none of the system, repeated the scripted check
on a `release` build of 68a72c1, with the same schedule and machine sizes. All 80 steps and the restore succeeded. The three checkers found no violation, and no node panicked.
The schedule has no clock jump, so this pass shows only that the change broke nothing else. The simulator and one test exercise the change itself.

| promise or measure | 68a72c1 |
| --- | --- |
| P1: signatures; invalid | 140,556; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 |
| P2: requests stored and finished, equal on five gateways | 141,907 |
| P2, P9: timed requests; late | 120,530; 0 |
| P3, P4: pairs of a cheater and a group; excluded; honest members accused | 73; 73; 0 |
| P5: envelopes; reused nonces | 1,716,426; 0 |
| P6: bans | the equivocator |
| P7: replies to the load generator; calls of the recording client; violations | 189,300; 103,756; 0 |
| P8: signed messages, counted per member; unauthorized | 1,352,470; 0 |
| P10: honest envelopes; without an audit record | 1,581,789; 0 |
| requests of 8 MiB; signed | 33; 33 |
| restore: requests; bundles; seconds until five gateways were ready | 67,885; 74 of 74; 12.9 |
| falsifications detected | 37 of 37 |
| `frostproof-lab simulate`, seeds 0 to 99,999; failed | 100,000; 0 |

The longest wait was 16.4 s, when all nodes lost power for an outage of 10 s. The earlier passes had 14.8 and 13.7 s. Outside the outages, the signer machine with a slow disk
caused waits of up to 2.1 s, and the unapproved requester's group had 2.8 s. Publishing the edition that removes the called gateway again took about 10 s. The elections after large requests were not looked for.
The seeds include 9270, which guided the fix, so they are no fresh sample.

| change | verdict |
| --- | --- |
| A stalled group's age is the absolute difference of the two times | It affects only when the leader hands over. The cost: a leader whose clock is 40 s or more behind waits 10 s instead of 75 ms before it hands over for a stalled group. Handovers for a leader without coordinators, or for an overdue case, do not use that age. |
| `leader_whose_clock_is_behind_keeps_its_term_for_the_longest_confirmation` | It fails when the line is reverted. The other handover tests keep their inputs and bounds. |
| The test of stored releases raises the manifest's `serial` | No assertion changed. The stored clusters now start with a new edition, so this test no longer starts them with an unchanged serial. |
| `large_request_is_copied_only_to_a_coordinator_without_a_backlog`, since 3fc082f | Weaker: it passes without the `has_byte_backlog` condition. Each group holds 3 MiB at both coordinators, so its byte share alone prevents the copies. `lease_of_a_large_request_allows_for_the_preceding_bytes` still fails without the condition. The earlier form, with three requests of 8 MiB and a paused coordinator, passes on this code and fails without the condition. Fixed in c1bd9ce, which restores that form. |

## The repeat on fa67f28

Six changes of behavior followed 68a72c1. A further model, which had written none of the system, ran the scripted check once on a `release` build of fa67f28, with the same
schedule, seed, limits and machine sizes. All 80 steps and the restore succeeded. The three checkers found no violation, and no node panicked.

| promise or measure | fa67f28 |
| --- | --- |
| P1: signatures; invalid | 140,494; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 |
| P2: requests stored and finished, equal on five gateways | 141,945 |
| P2, P9: timed requests; late | 120,530; 0 |
| P3, P4: pairs of a cheater and a group; excluded; honest members accused | 68; 68; 0 |
| P5: envelopes; reused nonces | 1,698,321; 0 |
| P6: bans | the equivocator |
| P7: replies to the load generator; calls of the recording client; violations | 184,195; 103,120; 0 |
| P8: signed messages, counted per member; unauthorized | 1,339,186; 0 |
| P8: acknowledged requests of the unapproved requester; signed | 89; 0 |
| P10: honest envelopes; without an audit record | 1,559,361; 0 |
| requests of 8 MiB; signed | 33; 33 |
| restore: requests; bundles; seconds until five gateways were ready | 67,836; 69 of 69; 10.4 |
| falsifications detected | 37 of 37 |
| `frostproof-lab simulate`, fresh seeds from 7,000,000; failed | 100,000; 0 |
| the same with `--isolation` | 200; 0 |

The longest wait was 15.7 s, when all nodes lost power for an outage of 10 s. Outside the outages, only the signer machine with a slow disk caused waits over 1 s, of up to 2.3 s.
No election followed a large request, but one pass does not close that finding. Publishing the edition that removes the called gateway again took about 10 s.

**The unapproved requester no longer delays its group.** Of the group's 56 approved requests, one was sent while the gateways restarted, and took 1.4 s. The others took at most 394 ms, against 2.8 s on 68a72c1.
For 53 of those 55, at least three unapproved requests were pending.

No cheater was excluded in the groups with large payloads, so this pass says little about the pacing of large cases. A temporary state-machine test covered that across leader changes.
It reported three cheaters in a round of 1 MiB, and changed the leader at 52 different times: with the uncommitted proposal lost or kept, and with or without an equivocation right after the change.
In all 208 runs, only committed cases had been acknowledged. All three cheaters were excluded, or with the equivocation only those whose exclusion was already in the log.

| question about the changes | result |
| --- | --- |
| Can a paced proposal keep its part of the window forever (P4)? | No. It is retried until it commits. The store ignores it only after a case, exclusion or ban whose event frees that part. Each term has a new window. |
| Can a queued exclusion overtake a known equivocation (P6)? | No. The bundle is built in its turn, unless the case is dismissed. Its test fails without that condition. |
| What does the queue cost (P4)? | Other coordinators learn of a large case later. If the leader changes while it is queued and the reporter crashes too, it is lost, like any uncommitted case. |
| Can the circuit's exception name a request that is gone, and panic? | No. Every removal also removes its key, and a new authorization first removes the request under the old requester. |
| Can the new fourth set let one cheater spoil four attempts (P4)? | No. It omits members with three pending or unchecked shares, and does not start after a failure or during a hold. |
| Can the API's job queue strand a job? | No. A worker finds the queue empty and gives up its slot under one lock. |
| Can a slow leader stay by claiming load? | For at most 5 s of continuous slowness. In the run, the leaders with delay, a slow disk and packet loss were each replaced within about 1 s. |
| Did a test become weaker? | No. Both tests of large copies now fail without `has_byte_backlog`, and both new tests of the circuit fail without its exception. |

## Rehearsals with editions in the log

A further model, which had written none of the system, ported the script's gateway procedures. A publication now needs its added gateway running, and a `data_dir` refuses a second key.
So each added gateway starts a second before its publication, with an empty `data_dir`. The re-keyed one runs beside its predecessor on other ports. Once that has stopped, it restarts on the HTTP port that the clients know.
Each change must reach exactly its edition's voters within 15 s of the publication; before, only a removal was checked. The other steps, their times, the limits, the workload and the seed are unchanged.

Both runs were rehearsals of a `release` build on 12 CPUs of a 32-core machine, beside builds and tests. The time limits assume an idle machine.
**Neither broke a safety promise, and no node panicked. The second failed the check, since 383 requests missed the time limit.**

| measure | 4399e7c | ee89d75 |
| --- | --- | --- |
| load average during the schedule | 24 to 129 | 89 to 201 |
| P1: signatures; invalid | 140,969; 0 | 140,717; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 | 127,103; 0 |
| P2: requests stored and finished, equal on five gateways | 142,321 | 141,955 |
| P2, P9: timed requests; late | 120,530; 0 | 120,530; **383** |
| P3, P4: pairs of a cheater and a group; excluded; honest members accused | 61; 61; 0 | 58; 58; 0 |
| P5: envelopes; reused nonces | 1,581,685; 0 | 1,778,633; 0 |
| P6: bans | the equivocator | the equivocator |
| P7: replies to the load generator; calls of the recording client; wrong answers | 176,692; 103,111; 0 | 178,169; 105,925; 0 |
| P8: signed messages, counted per member; unauthorized | 1,320,403; 0 | 1,348,297; 0 |
| P10: honest envelopes; without an audit record | 1,450,423; 0 | 1,640,896; 0 |
| seconds to publish the re-key; the removal; the addition beside a dead gateway | 2.9; 0.4; 2.9 | 6.4; 1.1; 10.2 |
| longest wait in seconds, when all nodes lost power for an outage of 10 s | 11.2 | 13.7 |
| restore: requests; bundles; seconds until five gateways were ready | 67,856; 62 of 62; 8.6 | 67,732; 59 of 59; 7.6 |
| falsifications detected | 37 of 37 | 37 of 37 |

The late requests were sent between 150 and 186 s, around the loss of the leader's zone and the leader with a delay. They took up to 6.0 s, against a limit of 3 s.
The load average then had its peak of 175 to 201, and in the first run no request of that interval took over 1 s. So CPU starvation is the likely cause, but it was not traced, and the programs differ too.

A third rehearsal, of 69c59ee, had its 12 CPUs to itself, beside a CI run on the other 20. It passed the whole check, with the time limit: 127,102 acknowledged requests, and no violation in 103,129 recorded calls. There was no other run.

In the second run, `wipe-leader` emptied two gateways: one machine ran the step late, and its gateway had been elected meanwhile. Both copied the log within 12 s.

A rehearsal keeps unsynced writes, so these runs say nothing about fsync. The schedule has no rollback of a majority, stolen key, retention, clock jump or node of 0.3.0.

## A rehearsal with batches, regions and history segments

One rehearsal of `cebe09e` ran the unchanged schedule on 28 CPUs, beside builds, other fault scripts and benchmarks of a higher priority, at a load average of 100 to 411.
**It broke no safety promise, and no node panicked. It failed the check, since 46,922 of 120,530 timed requests missed the time limit, and one bundle differed after the restore.**

| measure | result |
| --- | --- |
| P1: signatures; invalid | 140,462; 0 |
| P2: requests acknowledged to the load generator; lost | 127,102; 0 |
| P3, P4: pairs of a cheater and a group; excluded; honest members accused | 59; 59; 0 |
| P5: envelopes; reused nonces | 2,215,281; 0 |
| P7: calls of the recording client; wrong answers | 133,164; 0 |
| P10: honest envelopes; without an audit record | 2,048,243; 0 |
| restore: requests; bundles; seconds until five gateways were ready | 68,134; **59 of 60**; 3.4 |
| falsifications detected | 37 of 37 |

All 59 exclusions were present after the restore. The one with another bundle was decided about 50 ms after the backup's last request, so its case was probably open in the backup.
The restored leader excluded that member 4 ms before it had verified the bundle that a signer returned, and the first bundle is final. The check compares the bundles' ids, and was left as it is.

In the late intervals nearly all groups were slow, and the worst began at 319 s, within a second of a benchmark that took all 32 CPUs.
To tell starvation from a bug, each part of the schedule ran again in a fresh cluster, for under two minutes on 12 CPUs with priority.
These runs compare only the load generator's waits. The first is unchanged. The others have shifted times and lack most bursts and adversaries, and the last two ran `aa547be`.

| steps at, s | longest wait outside an outage, s | longest wait with an outage, s | longest wait in the starved rehearsal, s |
| --- | --- | --- | --- |
| 0 to 110 | 0.2 | 4.4 | 18.8 |
| 204 to 300 | 0.6 | 6.4 | 20.6 |
| 310 to 400 | 2.4 | 9.3 | over 90 |
| 422 to 505 | 0.7 | 7.0 | 22.2 |
| 140 to 201, and 517 to 537, twice | 1.8 or more, and 0.7 | 10.2 and 11.4 | 39.7 |

In the first of those two runs, the waits rose in the last 5 s before the run was ended, 5 s after the lost gateway's return. A follower and the coordinators reported delays at the same time.
That was not traced, and the second run, which continued for 20 s after the return, did not show it. So the time limit still needs one whole run on an idle machine.
[power-loss-check.md](power-loss-check.md) has that run, and the cause of the changed bundle.
