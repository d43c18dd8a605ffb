# The Raft log and the commit path

## Problem

Every signature waits for two commits, on a disk that 2,500 signers also fsync. The log must commit quickly, stay bounded, and
never turn damage into wrong data. The starting design had found raft-engine's tail the best (11 ms at p99.9), and that fjall
silently drops the batches after a corrupt one.

## Engines

`experiments/log-engines` appends and fsyncs through each engine in turn, so all see the same noise. Three runs, at load averages
of 62, 104 and 143 on 32 cores. Figures are in ms.

| engine | 2 KiB, p50 | 2 KiB, p99 | 64 KiB, p50 |
| --- | --- | --- | --- |
| **overwriting a zero-filled file** | 0.55, 0.43, 0.85 | 10.2, 2.6, 10.2 | 0.64, 0.46, 1.51 |
| appending to a growing file | 0.74, 0.58, 1.09 | 18.1, 3.5, 12.3 | 1.05, 0.83, 2.29 |
| raft-engine 0.4.2 | 0.71, 0.57, 1.10 | 16.2, 3.6, 11.3 | 1.07, 0.87, 2.20 |
| raft-engine with prefilled files | 0.67, 0.51, 1.09 | 13.5, 3.1, 11.6 | 0.82, 0.67, 2.05 |
| fjall 3 | 0.66, 0.53, 0.99 | 19.0, 3.3, 11.3 | 1.06, 0.84, 2.51 |

At p99.9 no engine was consistently ahead. The zero fill by itself gains 22 to 27% of the median at 2 KiB, and 34 to 45% at
64 KiB. The experiment times the bare write path, not the finished log.

The choice is a segment log of our own. It was made before these numbers, for two reasons that they do not change:

- raft-engine brings 80 crates, among them protobuf 2, prometheus 0.13 and the rhai interpreter.
- D2 needs an exact rule for torn versus damaged. Each frame records where its write began, so a valid frame of a later write
  after a bad one proves damage. Valid frames of the same write are erased at recovery: otherwise a new frame of equal length
  would make an unacknowledged one reachable again.

The gain over a prefilled raft-engine is only about 20%, and the price is about 1,200 lines to maintain.

Keeping the valid prefix of a damaged log was considered and dropped. The applied state is usually ahead of that prefix, and
the boot gate fetches the rest either way.

## The commit path

- **A thread of its own.** Raft runs on a single-threaded runtime, so a saturated gateway runtime cannot delay heartbeats.
  No election occurred in nine benchmark runs at load averages of 40 to 110. The shared runtime was not measured.
- **Batching.** Proposals merge into one entry only while four batches are in flight. CPU per command over three replicas falls
  from about 1.2 ms with 1 client to 150 µs with 16 and 25 µs with 256. A limit of two batches gave the same figures within
  noise; four costs less latency on a long round trip.
- **No reply to a commit-only append.** A lone commit takes 6 messages instead of 8. The expected CPU gain was lost in the noise:
  1.2, 1.5 and 1.3 ms before, and 1.4, 0.95 and 1.2 ms after.
- **Flush callbacks run newest first.** openraft sleeps for 1 µs between completions that arrive together, which tokio rounds
  up to 1 ms. This came from reading its source, and was not measured.
- **CheckQuorum was left out, which was wrong.** We reasoned that a heartbeat is sent only after the previous one is answered, so
  a leader that cannot receive goes silent. That holds per follower, not per majority. With five replicas, one dead and the leader
  cut from two more, the leader kept renewing the lease of the last follower, which refused every pre-vote, and three connected
  replicas elected nobody. `majority_replaces_a_leader_that_reaches_one_of_its_members` shows it. openraft's
  `quorum_loss_probe_interval` fixes it, at the price of an election after any stall of 375 ms. Heartbeats
  between all replicas have since replaced it, and the failover below (`failure-detection.md`).

A lone commit missed the aim of well under 1 ms on the loaded machine. The best run, before the change to replies, had a p50 of
0.73 ms, a p99 of 1.27 ms, and 116,000 commands/s with 256 clients; the worst had a p50 of 1.67 ms and 25,800 commands/s. In a
profile of lone commits, 73% of the CPU time is in system calls: 19% in fdatasync, and 28% in futex and epoll waits. The path has
eight thread wake-ups. Applying on the Raft thread would save two, but a stall of the store would then stop heartbeats.

## Failover

With timers alone, a proposal waited 0.65 to 0.77 s after the leader's exit (27 trials), and the whole service 1.56 s, over T6.
Followers now end their lease and start a pre-vote when the link to the leader closes: 36 to 63 ms in 8 of 9 trials. The ninth took
432 ms, for a cause that was not found. The cost: openraft does not restore a lease before the next election, so a follower whose
link merely broke keeps a timeout of 250 to 375 ms and grants every pre-vote until then. That can cause one needless election.

## Snapshots

openraft expects a stored snapshot. Holding a view between transfers would pin old versions in the store, so ours is only a
durable position, and a follower pulls a fresh view when it needs one. The download is spooled to a file first, because openraft
treats a failed installation as fatal and a link can break. That costs one temporary copy on disk.

## Timings on a busy machine

`cargo run --release -p frostproof-replication --example commit_benchmark` runs three replicas in one process, with loopback TLS, one
shared disk, 2 KiB commands and a state machine that stores nothing. The ranges cover three runs on a 32-core AMD EPYC virtual
machine whose load average from other work was 40 to 100; there is no figure from an idle machine. CPU time is the sum over all
three replicas.

| proposer | clients | commands/s | p50 | p99 | CPU per command |
| --- | --- | --- | --- | --- | --- |
| leader | 1 | 410 to 830 | 0.93 to 1.26 ms | 5.6 to 11.6 ms | 0.95 to 1.4 ms |
| follower | 1 | 340 to 520 | 1.26 to 1.56 ms | 7.7 to 13.1 ms | 1.2 to 1.7 ms |
| leader | 256 | 33,400 to 41,100 | 5.2 to 6.6 ms | 17 to 24 ms | 24 to 26 µs |
| follower | 256 | 29,700 to 31,300 | 7.1 to 8.0 ms | 20 to 32 ms | 27 to 29 µs |

| the leader | longest wait of a proposal |
| --- | --- |
| shuts down | at most 81 ms in 27 trials |
| exits, which closes its links | 36 to 63 ms in 8 of 9 trials, and 432 ms in one |
| goes silent | an election starts after 0.625 to 0.75 s |
