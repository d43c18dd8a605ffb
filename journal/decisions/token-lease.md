# Confirming a token without a lease

## Problem

A gateway trusted its token table for 1 s after a read barrier, and `DELETE` slept that long. That made a revocation depend on clocks: after a suspension that stopped
them, a gateway served reads to a revoked token. Without a leader, `/v1/status` and `/metrics` trusted the table for good.

## Options

| option | outcome |
| --- | --- |
| A barrier before every call | Simplest, but adds a round trip to the leader and a heartbeat round to each submission. |
| One middleware that passes a barrier after the handler, unless the response is marked as committed | Not built. A revoked token could still start work, and each handler would keep its own barrier for fresh reads. |
| A barrier in the `Caller` extractor, and a second extractor for the two submission routes | Chosen. A new route is safe by default, and the handlers' own barriers are gone. |

A submission passes only the local table. Its answer leaves the acceptor after its own `Authorized` command has applied, or from a look-up, which checks the token after
its barrier. So every rejection now takes a look-up, even a 400 or a 429 without a key: they tell which groups exist and how loaded they are. Calls share barriers and look-ups.
A failure of the log leaves at once, since it has no data and a second timeout would delay the client's failover. A batch whose items all get 401 gets 401 as a whole.

A long poll needs no second barrier. An outcome that follows a revocation in the log is applied after it, so the local table suffices.

## A repeated proposal

The log may commit a proposal twice and report the second response. With a revocation between the copies, a stored request got 401. `Unauthorized` now leads to a barrier and
a look at the store, for submissions, cancellations and both token commands. Any other command gets 503, since its outcome is unknown.

## What the lease also did

The first design deleted the lease outright. But it had also stopped a follower that applies nothing, as during a snapshot download, from forwarding requests without limit:
admission control counts the pending requests of the local store. The replica's readiness does not cover that state. So submissions start a background barrier once a second,
and wait for barriers of their own while that probe is over a second late. No answer's correctness depends on that timer.

## Bodies that wait

Until a handler reads it, an HTTP/2 connection buffers up to 1 MiB of a body. A fixed count of waiting calls with unknown tokens would have let a few bad calls turn a new
token's calls into 503, and would have missed known tokens during an election. A call that waits for a barrier is instead charged what its connection can buffer, and all
unknown tokens share one part of that budget.

Two earlier checks on real processes depended on the old behavior. One read `/metrics` without a leader, and is now `rejections_without_a_leader_are_counted`. The other
killed a gateway during the second that `DELETE` slept; `revocation_whose_response_was_lost_succeeds_only_for_a_token_that_existed` covers that.

## The simulator

A quarter of the seeds revoke tokens. Of the first 400 seeds, 23 fail without the look-up's token check, and 11 if `Unauthorized` is answered at once. With revocations in every
seed, the changed random draws left one rare branch of the signer unreached, so the other seeds run as before.
