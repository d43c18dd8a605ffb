# The HTTP API: where requests are admitted, and how tokens are revoked

## Who admits a request

Forwarding calls to the leader gives exact limits, but puts JSON parsing, hashing and one Ed25519 signature per request on the one node
that cannot scale out. So every gateway does that work itself and forwards only the log command. Limits are then approximate: a gateway
sees the replicated pending requests and its own proposals, not those of its peers.

The look-up by idempotency key precedes admission and the manifest checks, and a rejection is confirmed after a read barrier. Otherwise
a lagging gateway would answer 429 or 403 to the retry of an acknowledged request (P7). For the same reason a lack of memory for bodies
is 503 and not 429: the body is unread, so nothing is known about the request.

## Limits that stuck groups cannot exhaust

A group with too few reachable members keeps its requests for a day. One group must also hold a batch of 10,000. With a total of 32,000
and a group limit of 12,000 (calculated; a unit test checks the last row):

| rule | stuck groups, filled one after another, that block everyone |
| --- | --- |
| a total limit and a group limit | 3 |
| dynamic threshold: a group may hold twice the free space | about 10, since each takes two thirds of what is left |
| half of the total reserved for groups below 1/64 of their limit | 88 |

The last was chosen. Under overload with uneven traffic it also rejects the busiest groups first.

## Revocation

| option | cost | after `DELETE` returns |
| --- | --- | --- |
| local token table only | none | a partitioned gateway accepts the token for ever |
| a read barrier per call | a further round trip to a majority on every submission | rejected everywhere |
| a lease of 1 s, renewed in the background by traffic | about four barriers a second per busy gateway; an idle gateway's first call waits for one | rejected everywhere, because `DELETE` waits out the lease |

The lease was chosen. It assumes that monotonic clocks run within 5% of each other. `/v1/status` and `/metrics` fall back to the local
table, because an operator needs them when there is no leader.

## Batches

Items are parsed, looked up and authorized in chunks of 64 on blocking threads, and at most 512 proposals of one batch are in flight.
Signing thus starts while the rest is still being parsed, and other callers' commands interleave. After one item finds the log
unavailable the rest fail at once; otherwise 10,000 items would take twenty timeouts.

## Idle and stalled clients

| fault | fix | rejected |
| --- | --- | --- |
| `serde_json` quotes a whole string where it expects another type, escaped to six times its size. | Every string goes to a visitor, whose error stops formatting after 1 KiB. | Truncating the finished message, as before, is too late. |
| Idle connections used up the file descriptors. | Each listener has a share of the open-file limit. The HTTP listeners replace the oldest connection without a token. | A plain limit lets strangers lock clients out. The link listeners still have that weakness, for 15 s at a time, because a handshake may be slow when all signers reconnect. |
| Clients that stopped reading held the response budget. | A share for each token, and the connection closes after 10 s without progress. | Copying slices to the connection would spare it, but leaves 400 KB for each stream outside the budget. |
| SIGTERM waited 2 s for connections. | It waits for calls and their responses. | A longer wait for connections would let each idle client delay a restart. |

## What outside tools found

- Python's `http.client` failed on the call after a 413. hyper closes a connection whose request body is unread without sending
  `Connection: close`. Such responses now carry the header. The socket is also drained for up to 5 s, so that a client that is still
  writing receives the response and not a reset.
- schemathesis found that `32.0` was rejected where the schema says integer, that `limit=` was accepted, and that the schema of a new token
  lacked two rules. It also showed that a format which the group does not allow is not malformed input; that is now 403.
- Its remaining objections are intended behavior and are listed in `tests/schemathesis.toml`: 422 for a reused key, 413 for too many
  items, and 200 for a batch with a malformed item.
