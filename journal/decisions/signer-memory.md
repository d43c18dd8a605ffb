# A signer's memory during a backfill

**Problem.** A signer may take 32 MB, of which 10.5 are its code. During a backfill it took 56 to 140 MB, where 0.3.0 took 13.

| cause | size |
| --- | --- |
| P6's window of 49,152 headers | 6.6 MB for each coordinator |
| rounds that wait: each coordinator sent what its pool allowed | 2 KB each, up to 3,072 for each coordinator |
| a heap for each worker, which keeps its own peak | about 5 MB each, with as many workers as cores |

## The header window

A header's hash and signature are 96 random bytes, so no encoding makes the window small.

| option | verdict |
| --- | --- |
| One limit for all coordinators | It shortens the window. |
| Read the header file | Its regions expire by the wall clock, while the window keeps what a leader may lack. The rule of expiry would exist twice. |
| Map a file, and drop its pages | A hung disk would stop the state machine, and a full one kill it. |
| **Blocks of 1,024 headers in an unnamed file, and 16 bytes of fingerprints for each** | Chosen. The window's rules are unchanged, but that it expires a block at a time. |

A full window now takes 1.2 MB. The fingerprints of the round id and of the header are 64-bit SipHash values under a random key, so a lookup decides between new, repeated and conflicting without a read.
A job reads a block only for a resend or for the proof of a conflict. Until then the coordinator's rounds are declined and the case gets no answer, so the leader sends it again after a second. If the read fails,
the second header goes to the leader, which was sent the first. If a write fails, the block stays in memory. A restart still reads the header file, and holds its whole window until it has a leader.

## Rounds that wait

A coordinator now keeps at most 256 rounds of backfill, plus 1.5 times the replies of a round trip, in flight to one signer. The first version used the link's minimum round trip. In the model, a path that
grew from 1 to 140 ms then kept its small window, and a backfill took 2.05 s in place of 1.78. It now uses the recent latency of pings and single requests.
A selection also waits until the window has room for a whole batch, since each reply would otherwise start a batch of its own size. Neither that rule's gain nor a cost of the window showed above the noise.

## The workers' heaps

With both changes a signer still had 44 MB of anonymous memory, of which `heaptrack` found at most 17 in use. Each thread's arena keeps its own peak. The pool also had a thread for each core, although only five jobs
ran: a thread that has just finished a job is not idle yet when the next one starts.

Variants ran [side by side](signers-in-three-regimes.md#method), as 15 signers of 200 groups. Each block is one run.

| variant | µs per share | anonymous MB |
| --- | --- | --- |
| five jobs, a thread for each core | 109 | 43 |
| one arena | 113 | 21 |
| three arenas | 111 | 28 |
| mimalloc without huge pages | 102 | 107 |
| the same, purging at once | 125 | 46 |
| | | |
| four jobs and threads, [fewer copies](signers-in-three-regimes.md#each-change), a zstd window of 64 KiB | 115 | 29 |
| a trim threshold of 2 MiB in place of 8 | 117 | 28 |
| quanta of 64 in place of 128 | 124 | 23 |
| quanta of 64 and a threshold of 1 MiB | 126 | 20 |

One arena was rejected, because every allocation of a live round could then wait for a preempted worker of low priority. **Chosen: three jobs, quanta of 64 and a threshold of 1.5 MiB.** The smaller quanta
cost 8% of a signer's CPU time in a backfill, which is the price of the limit. Streaming a quantum's points through the weighted sum would allow 128 again.

## Result

On 32 virtual CPUs that compilers shared, with the `release` profile. The new programs also have other changes to the gateways and coordinators.

| `bulk` | build | largest signer, MB | CPU ms per signature | signed/s |
| --- | --- | --- | --- | --- |
| 15 signers of 200 groups, 6 s | 0.3.0 | 18 | 3.32 | 5,465 |
| | 43ac3f0 | 80, 102 | 2.06, 2.07 | 11,103, 11,681 |
| | now | 30, 30 | 2.03, 2.14 | **9,658, 10,469** |
| 600 signers of 24 groups, 15 s | now | 28 | 2.14 | 8,896 |

The rate fell by 10 to 13% at equal CPU time: the nodes got fewer cores. Fewer threads of low priority get less of a contended machine, and an idle one was not measured. These runs fill a quarter of
the header windows. Full ones add about 0.6 MB for each coordinator, by calculation. The `dist-signer` build has 3 MB less code resident.

Two short runs on 12 CPUs checked the guards under the new limits. With 4.5% of 150 signers cheating inside a backfill, 35 exclusions took at most 628 ms, and at most 1,270 shares were verified in a second.
`overload` with 300 signers met its four targets, but its search found a capacity of only 1,119/s on the busy host, and the cluster then signed 2,843/s. So it offered far less than three times the real capacity.

## Independent check

A model that had not written the code read the changes to the headers, nonces, shares, audit log and backfill window, and found no break of P3 to P6 or P10. An optimized signer process signed 4,300 rounds
for a scripted coordinator. A scripted leader then sent a case about the first round, whose header was in a block.

| the case's header | the signer's response |
| --- | --- |
| is the same | an accusation after 42 ms |
| conflicts | a valid proof after 32 ms |
| conflicts, after SIGKILL and a restart | a valid proof after 32 ms, and all 4,300 headers are resent |
| conflicts, and the file cannot be created | a valid proof after 54 ms |
| conflicts, and the coordinator is banned already | nothing until the case is sent again. After a ban the leader's code has no timeout, so this only delays the dismissal. |
| conflicts, and the file is truncated | no answer. The signer is then P6's silent holder, which matters only if the leader lacks the first header too. |

One group's backfill with a hanging policy hook, which holds its rounds in the links' windows, delayed another group's backfill by at most 5.0 s, and by 5.8 s before the change.

Of 22 mutations, the tests of the changed modules caught 17. Four more now have a test: a field that overflows the hash buffer is dropped, a block expires with its oldest header, a block assumes
increasing counters, and the audit index keeps only a segment's first event. The last accepts a bound mask with bits beyond the members, which can only make the leader wait for more of them.
