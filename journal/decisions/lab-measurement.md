# Measuring a cluster from the machine that runs it

The nodes, the simulated distance and the clients share one machine, so the instruments can distort
what they measure. All figures here were taken on a 32-core machine that other builds kept at a load
average of 80 to 150. They show counts and orders of magnitude, not latencies to quote.

## Adding a round trip

The delay runs inside the signer processes and is charged to their CPU time.

| option | for | against |
| --- | --- | --- |
| `tc netem` | no extra wake-up of a signer | needs root and a filter per signer |
| a proxy process | no hook | four more socket operations per exchange, and twice the sockets |
| half the delay in each direction | the obvious model | three wake-ups per exchange |
| the whole delay on writes | two wake-ups | the signer's timeline is shifted by half a round trip |

Only the last was built. A distant signer has no undelayed link, so no peer can observe the shift.
Its records are stamped half a round trip early, which makes T3 look 40 ms worse, never better.
The timer is a timerfd per link, because tokio's timers round up to a millisecond, and a request waits
for the slowest of about seven such timers.

Measured at 60 requests/s on 60 signers, three runs of about 3,500 shares for each class:

| signer | voluntary context switches per share | CPU per share |
| --- | --- | --- |
| near | 0.80 to 0.85 | 346 to 365 µs |
| 80 ms away | 2.17 to 2.19 | 471 to 504 µs |

A wake-up of an idle process costs about 0.1 ms here, so the wave's CPU figure includes roughly 1 ms
per signature of simulated distance. T4 is therefore measured with neither delay nor records.

## Keeping the load open loop

A call stays open until its signature arrives, and the gateways admit 32,000 pending requests, so one
HTTP/1.1 connection per call exceeds the open-file limit under overload. The generator multiplexes
over HTTP/2; `--http1` remains for comparison.

The first version could not offer 25,000 requests/s to a cluster of 65 nodes. One run each:

| change | send delay p50, p99 |
| --- | --- |
| first version | 8,147 ms, 19,355 ms |
| nice -10, 512 calls per connection in place of 96, and a 20 s ping timeout (not measured apart) | 520 ms, 938 ms |
| also: reused payload buffers, request bodies rounded up to a power of two, smaller tasks, no redirect or retry layer | 0.4 ms, 58 ms |

- With a ping timeout of 1 s, a saturated gateway looked dead, and every call in flight was sent again.
  The short timeout is right for T6 and wrong for T10, so it became a setting.
- The wrong guess was that signature verification would dominate. It was under 10%. glibc's `malloc`
  was 40%, most of it reached from short-lived buffers of thousands of different sizes while tens of
  thousands of calls were in flight. Another allocator was not tried: the nodes run from the same
  executable, and would then differ from production.
- An HTTP/1.1 pool limited to 15,000 calls still ran out of 20,000 descriptors, so the limit is 9,000.

## What T3 counts

The first full wave gave an infinite p99 for the time to exclusion: one of 49 cheaters' first shares
went to the equivocating coordinator 426 ms before its ban, and opened no case. The design accepts
that loss, and the same holds for a coordinator that is killed. Such shares are left out and counted.
Every other invalid share without an exclusion still counts as infinite.

## Resident memory

A signer showed 18 to 21 MB resident. In a small cluster 1.5 MB of 17.8 MB was anonymous; the rest was
the 28 MB executable and its libraries, which all signers share. Scenarios report both numbers, and
judge T12 by the larger.

A real signer pays for those pages too, since the kernel maps far more of a file than is touched. So the signer is now also an executable of its
own, and `--signer-program` lets the lab use it. After 20 s at 900 requests/s:

| executable | size of code and data | largest signer | of which from files |
| --- | --- | --- | --- |
| `frostproof-lab`, 1,100 signers | 25 MB | 21.5 MB | 18.9 MB |
| `frostproof-signer`, 1,100 signers | 5.2 MB | 9.0 MB | 6.5 MB |
| `frostproof-signer` built in one command with the lab, which adds features to shared crates; 2,500 signers | 6.0 MB | 10.1 MB | about 7.4 MB |

Dropping the pages with `madvise` after start-up was rejected, because it would only change the number. The smaller program also keeps the storage
engine, Raft and the HTTP client out of a process that holds key shares.

## What a run costs

On 24 CPUs a run of the full topology takes 28 s beside its load: 3 s to provision, 10 s to start, 6 s to warm up, 3 s to settle, 3 s to read and check the history,
and 3 s to delete the files. With the lab's directory on a RAM disk, only the registry writes to the disk. We expected the records of 2,500 signers to have delayed its
fsyncs, but the p99 without delay did not move (9.5 and 9.6 ms, one run each). A run with groups that cannot sign waited 120 s more for their requests. It now waits
twice the load's timeout.

## The tail without delay

`steady-local` at `890f769` on 24 CPUs of an Emerald Rapids machine, while builds used the other 8. Two alternating pairs of 8 to 10 s, the second under `perf`:

| | p50, ms | p99, ms | cores | the first 5 s after start-up: p50, p99 |
| --- | --- | --- | --- | --- |
| 0.1.0 | 3.7, 4.6 | 6.5, 9.5 | 7.2 | 5, 65; 5, 11 |
| `890f769` | 4.5, 4.4 | 9.6, 10.3 | 8.3 | 332, 1,694; 1,472, 3,289 |

Half a second of scheduler events puts the tail in the run queues, and not on the disk:

| ms | p50 | p99 | 0.1.0: p50 | p99 |
| --- | --- | --- | --- | --- |
| a signer waits for a CPU | 0.02 | 1.41 | 0.02 | 1.05 |
| a signer runs | 0.40 | 1.07 | 0.38 | 0.99 |
| a Raft thread waits for a CPU | 0.01 | 0.35 | 0.01 | 0.37 |
| a log thread waits for the disk | 0.05 | 0.17 | 0.06 | 1.00 |

A request wakes ten signers at once and waits for the last, so three close arrivals fill 24 CPUs. Most waits over 0.3 ms began with at most four CPUs idle.
Signers on their own machines have no such queue. No second design was built for this. After start-up, signers used 2.5 times their steady CPU time, on filling their
nonce pools and on repeated attempts.
