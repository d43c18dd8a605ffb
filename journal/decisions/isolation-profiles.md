# Where one group's burst delays the others

Problem: T17 missed on one machine with a release of 10,000 (173 ms), withheld shares of 8 MiB (152 ms) and a replaying coordinator (161 ms), against limits of 142 to 145 ms.

A temporary build logged every log write, apply, coordinator pass and timer delay over 8 ms, and every late commit and share. It ran the full topology at 900 requests/s on 32 virtual
CPUs of an AMD EPYC, in two series of six runs. The bursts were those of `isolation` and `large-release`, at other times. Times are in ms.

## The first series

It alternated a build without and with the two changes to the disk below. In four runs the virtual CPUs waited 41 to 156 s for the host, and the control's p99 was up to 132. The other two were:

| p99 of the other groups | without | with |
| --- | --- | --- |
| control; the limit | 94; 141 | 97; 146 |
| nine payloads of 8 MiB | 127 | 132 |
| three of them, with withheld shares | 109 | 111 |
| a replaying coordinator | 95 | 99 |
| a release of 10,000 | **327** | **161** |

The replays had 97 to 129 ms in the disturbed runs, and the withheld shares 118 to 122 ms, and 207 ms in the worst one. **The 161 ms of the replays did not recur, and its cause is unknown.** Nothing was changed for them.

## Payloads of 8 MiB

Small commits waited 25 ms, and up to 55 ms, behind a large entry. Its write took about 12 ms, and the replica's thread stalled about as long.

| change | own gain | test |
| --- | --- | --- |
| A link yields after four full buffers. tokio alone allows 128, or 8 MiB. | With one payload a second on 4 CPUs and no added delay, the others' p99 fell from 62, 42 and 79 to 32, 27 and 37 in alternating runs. | `other_tasks_run_while_a_large_frame_is_written_or_read` |
| A full log segment grows until the next is preallocated, and the store syncs a large value in pieces of 1 MiB | Measured only together: 27 to 36 log writes over 8 ms in place of 51 to 69. The p99 shows no gain. | `writer_extends_a_full_segment_until_maintenance_has_prepared_the_next`; none for the pieces |
| A signer queues large cases and bundles by group, up to 128 MiB, in place of 16 in one queue | Not timed. Another group's case follows at most two of 20 queued ones. | `large_cases_of_one_group_delay_neither_rounds_nor_the_case_of_another` |
| The leader proposes a large case or bundle apart from results | Not timed, and found by reading. | `large_command_shares_no_proposal` |

The second series had only the second and third change. Nine payloads gave 123 to 138 against limits of 141 to 144, and **269** in the first run. The first run of each series was the worst,
with applies of up to 90 ms. We suspect the first use of a new virtual machine's memory. Without transparent huge pages, in three of those runs, a gateway had 430 to 448 MB in place of 535 to 573, and no lower p99.

## A release of 10,000

The wrong guess was that it fills queues at the shared members or the gateway. The late shares of other groups came from 580 to 860 signers, and not from the release's 15.

Those 15 run for 87% of the time and wait for a CPU for most of the rest, at about 0.6 ms per round. So they bound the release to about 2,200 signatures a second, and T9 needs cheaper rounds
or more cores for each member. All nodes then use 26 of the 32 virtual CPUs, and the coordinators' threads wait for a CPU twice as long as they run. That delay belongs to the shared machine.

The second design keeps the members below saturation with a smaller window (`experiments/group-window`). Each of the second series' six runs had all three rows, after coordinators' timeouts had begun to
follow the queueing.

| requests in flight at each coordinator | start, s into the load | the others' p99; limit 141 to 152 | the release, s | one of its requests at the coordinator, median |
| --- | --- | --- | --- | --- |
| 90 | 9 | 147 to 179 | 5.0 to 5.4 | 152 to 165 |
| about 170, the default | 17 | 136 to 146 | 4.9 to 5.3 | 281 to 296 |
| 55 | 25 | 117 to 123, and 150 in the first run | 5.3 to 5.8 | 102 to 106 |

The order was not varied, and the signers fill their nonce pools during the first release. So the table overstates the gain of 55, and an early release may still miss the limit.
A fixed 55 was rejected: it fits this machine, allows one group only 2,600 requests a second at 80 ms, and splits a release of 500 into three round trips. A window that follows the group's latency was not built.
A release of 500 took 390 to 400 ms in the three runs whose control was below 100.

## Many large cases

`simulate --isolation` failed one of the seeds 0 to 199. In seed 174, five of 15 members cheat on nine payloads of 8 MiB, and the others' p99 rises from 89 to 177 ms.

The leader opens a case for each cheater and coordinator, and each case holds the whole message. So 25 proposals of 8 MiB enter the log within 300 ms, without the pause that follows a large request. The slowest
two requests waited 88 ms for their dispatch and 37 ms for their result's commit. The model may overstate the first part, since it charges the sending of cases to the leader's one thread, and a gateway does that on others.
The case was not run on a cluster.

The second design allows a group one large case at a time, and leaves the other transcripts to be sent again (`experiments/one-large-case`):

| seed 174 | cases | the other groups' p99 | from the first exclusion to the fifth |
| --- | --- | --- | --- |
| no limit | 24 | **177** | 375 |
| one large case at a time | 5 | within the limit | 3,087 |

It was rejected. It trades 0.1 s of a few requests for seconds of a cheater's membership, and one undecidable case would block the group's other cases, which P4 forbids.
Two more designs were not built. One case per member, across coordinators, would let a faulty coordinator's case delay an honest one's.
Storing a package once for all its cases changes a command's format.

### Pacing

The third design ships (`crates/gateway/src/blame/proposals.rs`). Large cases and bundles wait in a fair queue of groups, with the window and the pause of large requests.
A permit ends with the commit and not with the case, so an undecidable case blocks nothing. The queue is the leader's own: the acceptor's belongs to another state machine, and would put an exclusion behind the group's requests.

- A command is built in its turn. So an equivocation still dismisses a case whose exclusion waits (P6), and an exclusion removes the member's waiting cases.
- The gateway's hold of the request (P4) now starts when the case is queued, and ends when a queued case becomes void.

A temporary build listed the seeds below 2,000 with five cheaters and allowed payloads of 8 MiB. There are 18, and the first 16 ran with and without pacing. Virtual time is exact, so each ran once.

| 16 seeds, ms | without | with |
| --- | --- | --- |
| failed seeds | **4** (174, 507, 1150, 1476) | 0 |
| the other groups' p99; the control has 89 to 110 | 117 to 177 | 108 to 125 |
| proposed cases | 5 to 25 | 5 to 12 |
| from the burst to the first exclusion | 446 to 476 | 451 to 492 |
| to the fifth, in 14 seeds | 837 to 864 | 842 to 889 |
| to the fifth, in seeds 209 and 688 | 1,258 and 950 | 1,252 and 1,252 |
| seed 174: p99; cases; fifth exclusion | 177; 25; 851 | 124; 12; 861 |

The later exclusion in seed 688 was not traced. The worst ratio is 1.39, against the limit of 1.5. The design was not timed on a cluster.

It has one cost. A transcript is acknowledged once its cases are committed or void, and the last acknowledgement in seed 174 came after 862 ms in place of 511. A coordinator with 16 MiB of unacknowledged
transcripts sends no further one, so its reports about other groups can wait that much longer. Bundles that signers return after a restore are not paced; they are checked one at a time.

The ordinary seeds have payloads of 200 bytes, and never reach the queue. So 3,000 of them also ran with a temporary build in which every case and bundle fills the window, and none failed.

Commit `455189f` passes the isolation seeds 0 to 199, the 18 above, and the 800 fresh seeds from 730,000 on, with the search's limits and model unchanged. It also passes the ordinary seeds 0 to 5,999.

## The isolation faults of 0.1.0

[isolation.md](isolation.md#a-test-for-each-isolation-fault-of-010) names the tests. Their figures, in virtual time:

| fault | now |
| --- | --- |
| 90 commands of 1 MiB at 100 Mbit/s | 243 MiB are sent, where 240 are needed. A small command waits 13 ms at most. |
| 8,000 requests that members decline | 2,251 attempts in the first 5 s with the warm-up's, then 5.2 a second. The first signature follows the members' return by 131 ms. |
| 12,000 expired requests | The last is refused 5.6 s late. |
| Members limited to 600 statements a minute | 14 signatures a second, of the 15 that all members' limits allow. |
| Late pongs | The request takes 251 ms, with a retry over 160 ms. |
