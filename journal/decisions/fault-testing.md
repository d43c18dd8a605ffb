# Testing faults on real processes

## Problem

The simulator models the replicated log, so it runs neither Raft, the disks nor the sockets. Those need real processes, in tests that
run without privileges on two cores. `docs/internals/faults.md` lists the tests.

## Injection

| fault | mechanism | why |
| --- | --- | --- |
| A crash at a protocol step | A hook kills its own process at a named step. | A timed SIGKILL rarely falls between steps that are milliseconds apart. |
| Partitions, half-open links and delay | Every link passes through a proxy. | Packet filters need privileges. |
| Full, failing and blocked disks, and clock jumps | A preloaded library. | So do mounts and the system clock. |
| Old, empty and damaged disks | The test copies, removes or edits a stopped node's files. | |

Load runs throughout, a fifth of it submitted twice. Every request must be signed, and the history checker then judges the state of each
gateway, since one replica could hide another's loss. SIGKILL keeps unsynced writes, so these tests say nothing about power loss.

## Defects found

| defect | change |
| --- | --- |
| A leader with a blocked disk kept its term with heartbeats, and signed nothing. | It reports that it is not ready, and transfers leadership (`254c441`). |
| So did a leader that reached no coordinator. | It transfers leadership after 8 s (`254c441`). |
| A gateway went on after reading a corrupted table. | It stops (`254c441`). |
| A leader with a blocked disk queued entries without limit while its followers committed. | The queue is bounded (`ca55f8e`). |
| A blocked disk or a partition raised no alert. | An alert for a gateway that has joined and is not ready (`c42ddc6`). |
| Replacing a crashed leader took about 700 ms. | An election starts when its link closes, which takes about 45 ms (`816ea1a`). |
| A child that another thread was spawning held the directory lock, so a new gateway sometimes failed to start. | The lock is released explicitly (`3a252c3`). |

### A follower deposed the leader that it had just elected

`crashed_leader_is_replaced_before_its_lease_ends` turns the election timers off, so it hangs unless the fast election works. On a loaded
machine it hung in 5 of 200 runs, and in 16 of 240 with verbose logs. The five logs that were read looked alike. Replica 1 campaigned after 20 ms and
needed about 9 ms for its fsync, so its vote request reached replica 2 just as that one's 30 ms delay ended. Replica 2 granted the vote, then
campaigned in the next term. It lost, because the new leader had appended an entry, but its higher term ended that leadership. In
production the timers then take over, which costs their full delay.

| option | hung runs |
| --- | --- |
| Read the vote from Raft's state, since the metrics lag by one fsync | 32 of 1,000. The guess was wrong: the request can be queued after the read and before the campaign. |
| A leadership transfer to itself, which openraft checks atomically | Not built. It skips the pre-vote, so one broken link would depose a leader. |
| Also count vote requests before Raft receives them, and do not campaign after one (chosen) | 0 of 1,000 |

## Can the tests fail?

The method is that of `adversary-testing.md`.

| defence removed | result |
| --- | --- |
| The dispatch timeout and the failover on a disconnect | `coordinator_crashes_at_each_step` misses requests. |
| A signer declines without its audit log | `signers_with_full_or_blocked_disks_are_routed_around` fails. |
| The boot gate | The test with one rolled-back disk of three fails. |
| Only the gate's copy of the log, for a replica that has a log | Both rollback tests on real processes pass, presumably because the old leader wins the election, as in `boot-gate.md`. `old_disk_then_all_restart_with_old_leader_last` fails. |
| Growth of the nonce pools | The burst test passes, as it should: replacements keep it going, and it checks reuse and not speed. |

Rolling back all three disks loses 7 of 7 acknowledged requests, and the checker reports exactly those (`rollback_of_every_gateway_breaks_p2`).

The audit found one fault without a test, a coordinator with a full disk. It restarts and serves.
