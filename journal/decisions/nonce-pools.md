# Where a signer keeps its nonces

Problem: a request should cost one round trip, so commitments are sent ahead. Each unused nonce is then a secret
that must sign at most once (P5), and generating its replacement should not delay the reply.

## Taken over from the starting design

Nonces live in memory only, pooled per coordinator link and not per group. A durable pool would need an fsync
before each share, and a restored disk would still bring nonces back.

## The reserve belongs to the link

A reply carries a replacement commitment. Generating it first adds two fixed-base multiplications to the reply's
latency, so replacements come from a reserve of 8, which is refilled after the write and shares one inversion.

The first sketch had one reserve for the process. That defeats "pools die with their link": two copies restored
from one memory snapshot would reconnect, and both would offer the reserve on their new links. Each link now has
its own reserve. The cost is 8 more nonces per link.

## When the nonce is taken

| option | verdict |
| --- | --- |
| On arrival | A queued round, or one that waits 5 s for the policy hook, holds a nonce that a clock jump must also find. |
| As the last step before signing | Chosen. Queues hold public data only. Two rounds with one commitment both wait, and the second is declined. |

A decline burns the nonce too. In a malformed list or an unknown group the signer cannot tell which entry is its
own, so it looks up every entry. An unknown commitment does not skip verification: an equivocating coordinator's
second package reuses the commitment, and its header is the proof.

## Expiry

Declining an expired nonce on use needs no timer, but makes the first request of every quiet link pay a retry.
Replacing each pool on a fixed period would shrink a busy pool in the middle of a burst. Chosen: replace a pool
when its oldest nonce expires, which never happens to a pool in use. The old nonces stay valid for 10 s, for rounds
in flight. Lifetimes are drawn from 75% to 100%, so that 2,500 signers that started together do not replace 10,000
pools in one second. These three were compared by reasoning, not measured.

## A full pool

The first version refused to grow past 1,024. Commitments that a coordinator has taken and lost then hold their
slots until expiry, and can starve the link. A full pool now drops its oldest nonce.

## Restored memory snapshots

A virtual machine that is restored from a snapshot holds the nonces that the original may have used since. Linux exposes the hypervisor's
generation counter in `/dev/vmclock0`.

| on a change of the counter | verdict |
| --- | --- |
| Drop the pools, and give the coordinator a new boot id | The first plan. It leaves the TLS sessions, whose keys and sequence numbers both copies would use, the coordinator's generator in user space, and packages that a job is preparing under the old boot id. |
| Exit, and let the supervisor restart the node | Not every node has one. |
| Execute the program again | Chosen. Nothing survives, whatever state is added later. It costs one restart, and the links of a restored machine are usually dead anyway. |

The counter is read with `pread`, in which the kernel handles the sequence lock. Mapping the page would save a few system calls per round, but needs
`unsafe`. The check that matters comes after a share is computed: if the snapshot is taken later, all copies send the same share. The kernel's generator
is part of the snapshot too, so its output is XORed with a stream from the counter and the start time.

No machine with the device was available. The tests use a file with its layout, and the systemd unit has not been started with it.

## Standing pools

A release first waited a round trip for commitments. Pools now stand at 128, and a burst's replacements follow its replies, up to that many.

| `initial_pool_size` | median release of 120 packages, ms | p99 of other requests, ms |
| --- | --- | --- |
| 16 | 247, 246, 236 | 113, 114, 121 |
| 128 | 167, 181, 165 | 118, 128, 110 |

These are alternating runs on one machine of 8 cores, with 500 signers, a round trip of 80 ms and 50 other requests a second. The largest signer has 2.5 MB of
anonymous memory at 180 requests/s, against 2.2 MB in 0.1.0. The deferral of replacements was not measured by itself.

The first version offered all 128 on connecting. When a coordinator restarts, that is 320,000 nonces and 20 MB at once, about 11 s of CPU time
by estimate. A new link now gets 16, and the rest at a random time within 5 s.

That was still too fast. With four coordinators, 2,500 signers make 1.1 million nonces, about 60 core-seconds on an Intel Xeon. At 900 requests/s, the first 5 s
after a start had a p99 of 1.7 to 3.3 s in three runs. A pool now grows by 16 every 1 to 5 s, and is complete after about 21 s. A later build had a p99 of 17 ms in
those seconds, but still 846 ms with six coordinators and a round trip of 80 ms; it had other changes too. The price: a release in a link's first 20 s may wait a round
trip for commitments, and a new cluster uses about 3 cores more for that long.
