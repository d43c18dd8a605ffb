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

## One signature over many rounds

A Merkle root over the headers or authorizations of a batch was not built. Signing them is 15 µs per signature, 0.3% of the total.
Verifying them is 7.5% of a signer's time, but a signer saves a verification only if it holds two rounds of the same batch, and the
table above shows how rare that is. Each envelope would also need a Merkle path to stay provable by itself.

## Batch calls

A batch call kept 512 proposals in flight, about 1 MiB ahead of other callers in the log. It now keeps 128. This was not measured by
itself.
