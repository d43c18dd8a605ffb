# Testing against adversaries

## Problem

A test of an attack passes just as well when the attack never happened. And the production binary must contain no malicious code.

## Design

Each of the 27 behaviors is one `Interceptor` in the lab, which edits the messages of an otherwise honest state machine. It takes its
time and randomness from the caller, so the same file runs in a real process and in the simulator. Each records when it acts. A test
waits for that record, then for a metric or an outcome that shows the defence, asserts the exact set of exclusions and bans, and runs
the history checker. `docs/threat-model.md` lists the tests; `fuzzing.md` covers the signer's property test.

## Defects found

| defect | change |
| --- | --- |
| A false transcript took a verification token for each envelope but was charged once, so false accusers could slow real cases tenfold. | Judging stops at the first envelope that proves nothing (`17a3f22`). |
| A background check that was dropped from a full queue left its shares marked as checked, so the cheater was never reported. | All shares are checked when the attempt completes with a bad signature (`1d61688`). |
| With five other members failing, a member whose policy had changed was never asked again. A seeded test of random faults found it. | Each dispatch asks again (`a1f6455`). |
| When many members began to cheat at once, requests waited behind checks that could find no new culprit. | Such a round is retried first. The slowest of 3,200 modelled requests went from 1.87 s to 0.55 s (`ecdeaed`). |
| One round can be reported twice, with more cheaters the second time. The first acknowledgement discarded the second report, and a leader change then lost the proof (P4). | Envelopes are acknowledged one by one (`20508f2`). |
| A new leader got only 10 s of headers, so a longer pause hid an equivocation (P6). | Signers resend their last 64 headers at any age (`5a19ae5`). |

Three times the test was wrong. A decoy and the real share travel on different links, and when the share won, the decoy was never judged
(`9b33e0a`). The equivocator spent its rounds on retries and reached few groups before its ban (`abf34fb`). The checker held a restarted
coordinator to what its previous process had seen (`2a89973`).

## Can the tests fail?

One defence at a time was removed, behind an environment variable in an uncommitted build, for a run of
the tests that name it. The wait timeout was 40 s instead of 180 s; with no defence removed, the 40 adversary tests passed under it.

| defence removed | result |
| --- | --- |
| The signer's check of the authorization; of the challenge; of the commitment count | 3 of 3, 1 of 1 and 2 of 2 tests fail. |
| The judge's check of the envelope signature | Both false-accuser tests fail, one with **P3** broken in the history checker. |
| The comparison of the package hash, in the judge and the coordinator | `invented_package_hash_blames_nobody` and a test of the judge fail. The equivocation and decoy tests pass. |
| Verification of header signatures; header reports | The forged-header test and the one-round equivocation test fail. |
| The gateway's check of a result | The client sees invalid signatures. |
| Cases go to all members, not only to the signing set | The five-cheaters test fails. |
| Background checks; those and the checks of late shares | The silent-accomplice test and the late-share test fail. |
| Demotion | The decline and forged-envelope tests fail. The invalid-commitment test passes, presumably because the member's pool is also cleared. |
| A proven cheater is the last choice | **P4b** is broken on real processes, and 56 of 400 simulator seeds fail. |
| A request waits for its case | **P4c** is broken: 6 of 400 seeds fail. |
| The dispatch timeout | Both tests of dropped and withheld results fail. |
| Idempotency keys | The four retry and resume tests fail. |
| Fresh randomness for nonces | **P5** is broken, with 759 violations. |
| One accusation per member | **The test passed.** |
| Fair queues in the gateway | **The new test passed.** |

The accusation flood sent so many invalid accusations before its first repetition that the sender's budget was gone, and the gateway never
read the repetition. The behavior now repeats its valid accusation at once. The queue test restarted the coordinators, which
presumably answered `Unable` until their signers had connected and so drained the queue in any order. It now pauses them. Both tests now
fail without their defence.

The history checker also has a constructed failing history for each of P1 to P8, with P4 in its three senses, and two real runs that break
P2 and P8.

## Gaps that the audit closed

- `replay_all_groups` ran only in a scenario that no test started. Two tests now run `equivocation-flood` and `hub-forger` with 100 groups.
  The sizes of 4,000 and 2,000 groups are reached only by the scenarios themselves.
- Nothing showed that each behavior acts in the simulator. The quick seeds now assert it.
- The small request beside a huge release was tested only on state machines.
