# The deterministic simulator

## Problem

Tests on real processes reach few interleavings, and a failure there does not replay. The steps of a case take milliseconds, so a
randomly timed fault rarely falls between two of them.

## Design

The production state machines of all three roles run on one thread in virtual time, with real cryptography and the lab's
adversaries. The history checker decides the promises, as it does for real runs.

| choice | reason |
| --- | --- |
| A modelled log in place of Raft | openraft's election timers are not seeded, so it does not replay. The model keeps only the guarantees: proposals are unordered, may be lost or committed twice, and a deposed leader runs on. Raft, disks and sockets are tested elsewhere (`fault-testing.md`, `boot-gate.md`). |
| Links deliver a prefix in order, and each end learns of a failure by itself | TCP does the same. Reordering occurs between links, and loss at their failure. |
| Small groups: 85% of the seeds have at most 5 members, 3% have 15 | The cost grows with the square of the group size. |
| Proposals trigger faults, with probability 0.8 for those of blame | This places faults between protocol steps. |
| Log-uniform durations, in integer arithmetic | Each order of magnitude is equally likely, and platforms agree. |
| Extreme settings, such as pools of 0 or 1 and two live attempts | A few requests then reach the limits. |
| A healed phase of at most 180 s, with the adversaries still active | Every request must finish with its expected result, and no case may stay open. |

## What was wrong at first

- **Faults were too short.** None exceeded 3 s, so none outlasted the windows in which headers and attempts are retained. Now 8% of
  the seeds run for 15 to 90 s with faults of up to 40 s.
- **Long runs had too few faults.** Losing old headers needs a long pause together with a leader change. Long seeds now have 8 or 40.
- **The checker reported false violations of P4.** It expected a restarted coordinator to know what its previous process had seen.
- **Nothing checked that a member with another package of the round objects.** `objections.rs` now does.

Two defects of the product were fixed during this work. Each has a directed test, because a seed's schedule shifts with every change
of the protocol.

| defect | promise | test |
| --- | --- | --- |
| A coordinator reported one round twice, with further cheaters the second time. The acknowledgement of the first report discarded the second, and a leader change then lost the proof. | P4 | `resends_the_envelopes_that_an_acknowledgement_does_not_list` |
| A new leader got only the last 10 s of headers. If the holder of the other header had been paused for longer, the equivocation was never found. | P6 | `resends_old_headers_to_a_new_leader` |

## 100,000 seeds on 696bbac

`frostproof-lab simulate --count 100000`, on the code of 696bbac with `doubt_threshold_ms` still 2000: **no seed failed**. It took
59 minutes of CPU time on Zen 5, 35 ms per seed.

| covered | count |
| --- | --- |
| Simulated seconds; events | 1,465,632; 174,341,687 |
| Requests; attempts | 519,459; 2,101,960 |
| Exclusions; bans; dismissed cases | 55,603; 15,335; 1,308 |
| Terms; of them started with an open case | 259,405; 7,865 |
| Proposals lost; repeated | 44,248; 87,151 |
| Crashes and power losses | 189,462 |
| Seeds with 10-of-15 groups | 3,014 |

The limits of this result:

- Two branches were hardly reached: a `NotReady` decline 5 times, and a link that the protocol closes once.
- In 659 requests, a coordinator that had not yet heard of the case started a third further attempt. The checker notes this and
  accepts it, because P4 bounds only informed coordinators.
- A seed has at most 80 requests, so overload is not searched.

## The searches for 0.2.0

A quarter of the seeds now have a lasting partition. A search of 50,000 seeds takes 5 to 6 minutes on 8 cores.

| code | seeds | failed |
| --- | --- | --- |
| 126228a | 0 to 99,999 | 6 |
| 3c7319e, before its rebase | 0 to 99,999 | 4 |
| 05e7b90, before its rebase | 0 to 99,999 | 0 |
| 4c780d1 | 0 to 99,999, with the same traces as the row above | **0** |
| 4c780d1 | 100,000 to 249,999, which guided no fix | **0** |
| 126228a | `--isolation`, 0 to 399 | 0 |
| 4c780d1 | `--isolation`, 0 to 999 | **1** |

| seeds on 126228a; on 3c7319e | promise | cause | fix | entry |
| --- | --- | --- | --- | --- |
| 8546, 28573; none | P6 | A header left the signer's windows before the signer reached the leader. | 511a0fa | `header-resend.md` |
| 76193; 85774 | P6 | A cheater was excluded for an equivocated round, after the coordinator's ban for another round. | 05e7b90 | `ban-dismissal.md` |
| 35167, 91787; 9500, 67130, 71060 | P2 | Late heartbeats kept restarting the confirmation of a handover. For 71060 this is inferred from its jitter and partition. | the parent of 05e7b90 | `gateway-failover.md` |
| 90981; none | P2 | Two gateways exchanged the leadership, and skipped the one that reached the signers. | the same | `gateway-failover.md` |

No seed failed P3. Each cause has a directed test that failed before its fix.

**Isolation seed 489 failed,** as it did on 126228a. Beside a burst of 3,000 requests in a 3-of-5 group with two cheaters, the other groups' p99 rises from 86 to 133 ms, and the limit is 129. The burst leaves
them three commitments of a link, and the signer defers the replacements of those with the burst's own. Five requests then waited up to 118 ms at one coordinator. A signer now defers only while all
pending rounds of a link belong to one group (`burst_defers_no_replacement_of_another_group`). With that, all 1,000 isolation seeds and ordinary seeds 0 to 24,999 passed.

## The release's code

On 3cda8b5, seeds 0 to 99,999 had one failure. In seed 9270, under a lasting partition, only one gateway reached the working coordinator, and its clock was behind.
It took each stall's age for zero, so it handed over 0.5 s into each of its terms, before that coordinator could answer. The age is now the distance between the two
times in either direction (`leader_whose_clock_is_behind_keeps_its_term_for_the_longest_confirmation`). [independent-check.md](independent-check.md) has the search on the fixed code.
