# What a commit costs, and when to start one

## Problem

The pacer (`experiments/commit-pacer`, `gateway-cpu.md`) spaced commits out by a table of command rates, scaled by the thread's wait in the kernel's run queue.
It had a dozen constants, one of which named the benchmark's load. On a machine with idle CPUs it did nothing, so the CPU time per signature was highest
where the registry has machines of its own.

## Counts and roofline

One commit of one 2 KiB command on three replicas, summed over them, from `perf stat` on the `benchmark` example with one client at the leader.
The floor assumes one thread per replica that sleeps only for the network and for its fdatasync, and no message for the commit index.

| per commit | measured | floor |
| --- | --- | --- |
| thread switches | 28 | 7 |
| system calls | 54 | 18 |
| of which `futex`, and writes to wake a runtime | 20 | 0 |
| `epoll_wait` | 12 | 4 |
| sends; receives | 7; 7, one of each for heartbeats | 4; 4 |
| `pwrite`; `fdatasync` | 3; 3 | 3; 3 |
| CPU time, on a busy virtual machine | 1.4 ms | |

By reading the code, a command's bytes are copied about 25 times on their way to three logs, TLS and the kernel included. That is not the gap: at 43 commands
per entry, `memmove` had 6% of the profile and AES-GCM 3%, while switching and waking threads had 19%. The runs below fit about 1 ms per commit, and tens of
microseconds per further command.

So the gap is the hand-offs to the log's thread and to the apply thread. We kept both. On the Raft thread, a write or a stall of the store would stop the heartbeats,
which now have 50 ms, and the store stalls for up to 379 ms at saturation. Delaying the commit index until the next append would save 2 of the 28 switches, and delay
every result that a follower waits for. Neither was built. What remains is to make fewer commits.

## Options

The example's open-loop phases: three replicas in one process on 8 CPUs and one disk, a state machine that stores nothing, 5 s per rate. Three alternating runs.
The CPU time is in µs per command and includes the load generator.

| the next batch starts | 2,000/s: p50, ms | CPU | 20,000/s: p50, ms | CPU | 50,000/s: p50, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| at once | 1.09, 1.31, 1.13 | 997, 1,200, 1,000 | 1.52, 1.82, 1.47 | 153, 163, 155 | 2.40, 2.88, 2.32 | 74, 76, 70 |
| by the pacer | 1.17, 1.15, 1.15 | 1,000, 1,100, 1,000 | 1.43, 1.51, 1.57 | 150, 150, 153 | 2.41, 1.98, 2.49 | 74, 69, 74 |
| at the last one's commit, or after a commit's duration | 1.95, 2.42, 0.84 | 995, 965, 729 | 2.39, 2.87, 1.26 | 108, 106, 103 | 3.29, 5.12, 1.65 | 51, 51, 44 |
| the same, after half of it | 1.51, 1.70, 1.06 | 981, 1,000, 869 | 2.42, 3.03, 1.78 | 114, 117, 110 | 3.44, 4.53, 2.51 | 55, 56, 52 |
| the same, after a quarter | 1.43, 1.70, 1.14 | 1,100, 1,100, 933 | 2.32, 2.26, 1.77 | 123, 122, 114 | 3.28, 3.55, 1.79 | 61, 65, 48 |

A whole duration saves most, but adds half a commit to each proposal, which is 30 ms between gateways that are 60 ms apart. **A quarter** adds an eighth, and
keeps two thirds of the saving.

At 2,000/s waiting cost up to 0.5 ms and saved nothing. So a batch of a single proposal no longer delays the next one. Two more pairs; a third ran beside another job, and is described below:

| | 2,000/s: p50, ms | 20,000/s: p50, ms | CPU | 50,000/s: p50, ms | CPU |
| --- | --- | --- | --- | --- | --- |
| the pacer | 0.94, 1.01 | 1.13, 1.42 | 129, 150 | 2.30, 2.16 | 73, 71 |
| **a quarter, unless the batch held one proposal** | 0.99, 1.13 | 1.82, 2.35 | 117, 125 | 2.64, 3.16 | 56, 59 |

In the disturbed pair the CPUs were saturated, so the pacer acted. At 20,000/s it took 65 µs against 83, with a median of 4.8 ms against 3.8. At 50,000/s it took 52 µs against 40.
So the new rule saves 9 to 23% where CPUs are free, for up to 1 ms, and may save less than the pacer on a saturated machine.
