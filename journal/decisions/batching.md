# Batching

Problem: at 900 requests/s the three gateways spent 3.7 ms of CPU per signature, nearly as much as ten signers. A Raft commit
costs about 1.2 ms over three replicas whatever its size, and a request needs two. The shared disk did 12,000 writes and
3,600 flushes a second, and was busy 75% of the time. Every batch that saves this work also delays a request.

Unless stated, figures are from a Zen 5 machine whose other 12 cores were compiling. "Paired" means that both versions ran at
the same time on the same 20 cores, as smaller clusters on tmpfs, so that they met the same noise. Two paired runs of 8 or 10 s
agreed on the differences to about 2%.

## Group commit

Each gateway used to put its own batches into the log, so commits came in three unaligned streams. The leader now merges
forwarded batches into its own queue, and spaces its batches by an interval proportional to the recent command rate.

Full topology on disk and 20 cores, one run of 12 s each:

| interval per command of the last 100 ms | 900/s: p50, gateway CPU | 2,600/s: p50, p99, gateway CPU |
| --- | --- | --- |
| before merging and before the store's write buffer | 4.5 ms, 2.88 ms | 24 ms, 188 ms, 1.27 ms |
| 0 | 4.9 ms, 3.23 ms | 60 ms, 169 ms, 1.00 ms |
| 4 µs, which starts at 1,250 requests/s | 4.4 ms, 2.94 ms | 33 ms, 110 ms, 0.94 ms |
| 8 µs, which starts at 625 requests/s | 8.1 ms, 2.41 ms | 46 ms, 160 ms, 0.81 ms |

The latencies at 2,600/s are mostly noise from the other cores and the disk. At 900/s, 8 µs saves 0.5 ms of CPU and costs 3.5 ms
of latency, because the timer's resolution is 1 ms and a request is delayed twice. Latency matters more at the peak load, so
4 µs was chosen: light traffic waits for nothing. At 24 µs (1,300/s, not paired) gateway CPU fell from 1.3-1.6 ms to
0.9-1.0 ms, and p50 rose from 8-11 ms to 24-36 ms.

Not built:

- **One batch in flight.** It needs no timer, but adds half a round trip between gateways to every commit at any load.
- **openraft's `api_batch_linger_ms`.** It is fixed, so a lone request would wait too.
- **Dispatching before the first commit.** It would save about 1 ms. A request that the log then rejects, such as a reused key,
  would already be signed and in ten audit logs.

## Coalesced frames

The transport writes all frames that are queued for a link in one record, at no delay. That gains a factor of 6 to 8 at ten
frames (`transport.md`), but a signer rarely has two rounds at once: at 4,500 requests/s there were still 10.5 context switches of
signers per signature. Three changes should concentrate rounds (`experiments/request-affinity`): each group prefers one
coordinator, member selection rotates every 4 s in place of every request, and commits arrive in larger lumps.

| paired at 1,300/s, 625 signers | signer CPU per signature, two runs |
| --- | --- |
| as built | 3.32, 3.24 ms |
| affinity and slow rotation | 3.20, 3.13 ms |
| six times the commit interval | 3.57, 3.32 ms |
| all three | 3.43, 3.19 ms |

We expected 10 to 15% and got 3 to 4%: with Zipf traffic most rounds belong to groups that are too quiet to meet in any acceptable
window. Affinity also lets one slow coordinator keep whole groups until it is demoted. Rejected.

## Batches of dispatches

The affinity experiment had left two things out. The gateway dealt the requests of one commit out to all four coordinators, and a coordinator sent each
package as soon as it was prepared, so two packages for one signer rarely met in a write. Now:

- new requests that are ready together go to one coordinator, 64 at a time;
- the coordinator holds prepared packages while others are being prepared, for at most 10 ms, and then queues each signer's frames together.

The second part by itself, in three alternating steps of 5 s at 4,000/s: coordinators 0.82 to 0.85 ms against 0.77 to 0.78, and signers 3.70 to 3.95
against 3.65 to 3.74. Also preferring the members that the batch wakes anyway gave 3.64 and 3.73 ms (its third step was disturbed), which is no
gain with batches of about 32, so that was removed (`experiments/dispatch-interval/member-preference.patch`).

A further part, an interval between dispatches that grew with the number of active groups, was built, ran on main for half an hour and was
removed (`experiments/dispatch-interval`). The figures are from the full topology on 32 otherwise idle CPUs, switching within one cluster, 5 s
each. The coordinator holds packages and prefers members in all rows. The first five steps of this series were lost to other work on the machine.

| gateway | requests/s | p50 | p99 | coordinators | signers | signer wake-ups per signature |
| --- | --- | --- | --- | --- | --- | --- |
| one request at a time | 3,800; 4,500 | 30; 52 | 62; 113 | 0.93; 0.77 ms | 3.80; 3.70 ms | 10.4; 9.2 |
| **a commit's requests together** | 3,800; 4,500; 4,500 | 32; 45; 46 | 55; 187; not printed | 0.75; 0.70; 0.71 ms | 3.69; 3.58; 3.53 ms | 10.0; 8.6; 8.6 |
| and an interval of 8 ms | the same | 36; 48; 51 | 103; not printed; 105 | 0.73; 0.69; 0.70 ms | 3.69; 3.56; 3.61 ms | 9.5; 9.0; 8.6 |
| and an interval of 20 ms | the same | 50; 63; 64 | 82; 104; 117 | 0.63; 0.62; 0.62 ms | 3.47; 3.41; 3.37 ms | 8.6; 7.6; 7.9 |

Before commits were spaced by 8 ms (`gateway-cpu.md`), the 20 ms interval looked twice as good: on 1,100 signers and 14 CPUs, six alternating
pairs gave 3.51 to 3.70 against 3.11 to 3.30 ms for the signers, and 0.69 to 0.77 against 0.50 to 0.56 ms for the coordinators. Most of that
came from keeping a batch together, which costs no time. The rest is 0.27 ms of CPU for 18 ms of latency, and latency comes first.

We had estimated that 33 ms would halve the wake-ups and save 23% of a signer's time. It did cut them to 5.5, but a round with warm caches
still costs about 300 µs on a loaded machine, not the 140 µs of the idle one.

Holding packages broke a test of the background checks, which was right to fail: each package took the whole batch as its depth in the signer's
queue, so all of a batch's timeouts expired together, and too late.

## One signature over many rounds

`experiments/header-tree` signs the Merkle root of a batch's headers, sends each header's path, and lets a signer skip a root that it has just
verified. It covers the signing path only; blame would also need the path in every header report, transcript and bundle. With the 20 ms
interval, which gives it the largest batches that we have, and one profile each:

| share of the role's CPU time | a signature per header | one per batch |
| --- | --- | --- |
| signer: verification and SHA-256, at 4,200/s | 10.2% | 9.0% |
| coordinator: signing, at 4,200/s on a busy machine | 1.8% | 0.1% |
| signer and coordinator, at the wave's 900/s | 8.3% and 1.0% | 8.1% and 1.0% |

That is 0.05 ms per signature at best, and nothing at the wave's rate, where a batch is one round. It does not pay for a second evidence
format. A batched authorization would have the same ceiling, and was not built.

## Batch calls

A batch call kept 512 proposals in flight, about 1 MiB ahead of other callers in the log. It now keeps 128. This was not measured by
itself.
