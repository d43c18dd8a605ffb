# Three roles, and what passes through whom

Problem: a coordinator has to be near the cryptography and cheap to scale, and it may be malicious. The
request log has to be durable. Both facts were known before any code was written, so this entry holds
arguments and no measurements.

## Options

| option | verdict |
| --- | --- |
| Replicated coordinators that also hold the request log | A malicious coordinator could acknowledge a request and drop it (P2), or drop accusations (P4). Rejected. |
| A mesh between the signers of each group | 4,000 groups x 105 pairs, and every organization must accept inbound connections. Rejected. |
| Gateways on Raft, stateless coordinators, signers that only dial out | Chosen, from the starting design. 7 links per signer, 17,500 in all. |
| One Raft group per set of signing groups | Not needed while one leader carries the load. Groups are independent, so it stays possible. |

## Departures from the starting design

**Every gateway admits requests, not only the leader.** The pending set is replicated state, so each replica
can apply the limits from its own copy plus its own proposals in flight. JSON parsing, base64 and the
authorization signature then spread over all gateways, and a follower forwards only the finished command. The
price: the limits can be overshot by what the other gateways have in flight, and each gateway's node key must
be listed as a requester.

**Header reports and accusations are not acknowledged.** The design resent both until the leader
acknowledged them. But the leader holds both in memory, so an acknowledged report is lost with that leader. Signers
now resend their recent headers to each new leader or link, and the leader resends each open case until a
member accuses. That covers the leader change too, and saves one wake-up of each signer per second.

**Two more crates.** `api` keeps HTTP apart from the leader's state machine. `node` holds the process
plumbing that all three roles had in common.

**The request id is a hash of the group and the idempotency key.** A separate key index would be a second
random-key write and a second point read for each request, and two gateways that race on one key would have to
agree on an id. 128 bits suffice: a collision yields a 422 and never another request's signature, because the
group and the statement hash are compared.
