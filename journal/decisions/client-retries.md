# Retries in the client and in `frostproof sign`

## Idempotency keys of `sign`

A CI job that is killed loses its disk, so a rerun cannot rely on a state file. The key is a hash of the statement and
the release label.

A refusal is final for its key, so `--retry-refused` needs another.

| option | result |
| --- | --- |
| A random suffix | A killed retry leaves a pending request that its rerun duplicates. |
| Count up until a request is not refused | If the cause persists and refusals are fast, one run creates requests without end. |
| Count up only past refusals that predate this run (chosen) | Deterministic, and one run adds at most one request per file. The API marks such answers `replayed`. |

## Failover

A paused gateway looks like a long poll. With 30 s polls a client would stay on it for more than 30 s, so polls last 2 s and the
client moves on 3 s after that. The 3 s double after each pass that timed out, so a slow upload still completes.

The first version failed over only on the status of the whole call. A gateway that has lost its leader can answer a batch
with 200 and put 503 in each item, and the client would have stayed with it. Now an item's 503 also moves to the next gateway.

A client that signs its own authorizations takes the descriptor hash from a manifest. Fetching it from the gateway would be more
convenient, but the gateway could then obtain an authorization for another group that lists the same requester.

## 5,000 files

Batches go out as 8 concurrent chunks of 250. One call with all items would show no progress, and would upload every
payload again after each poll.

We expected the cluster to be the limit. In the quietest runs it was the command's one thread: 0.94 s of wall time with
0.98 s of CPU, over half of it in the kernel, creating and renaming files. Two other threads now write the files. Old and new
ran alternately, five times each, at a load average of 50 to 100 on 32 CPUs:

| run | one thread, s | with writer threads, s |
| --- | --- | --- |
| the cluster already holds the results | 0.68, 0.80, 0.84, 0.86, 1.01 | 0.55, 0.59, 0.62, 0.66, 0.82 |
| new requests | 1.27, 1.56, 1.95, 3.17, 3.19 | 0.98, 1.10, 2.86, 3.25, 3.69 |

The first row isolates the client, and its median fell by 26%. The second is dominated by the machine's other load and shows no difference
that we can resolve. Writing in place would save the rename, but a killed run could then leave a truncated signature file for a later step to publish.
