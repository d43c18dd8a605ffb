# Where a token's authority is decided

## Problem

A gateway checked the token when the headers arrived, and proposed the command later. Two admins could revoke each other and leave none.
A caller could send headers, wait for the revocation, and then send the body that issues a new admin token.

## Options

| option | outcome |
| --- | --- |
| A read barrier and a second check before each proposal | Narrows the window and keeps the race between two gateways. Adds a round trip to each submission. |
| An `issuer` field in new token commands | Covers tokens, but not submissions, cancellations or later commands. |
| One wrapper, `Authorized { token_hash, command }` | Chosen. The log's order decides. It costs 33 bytes and one look-up in memory for each command. |

Scope, `read_only` and expiry never change, so the proposer checks them, and the store reads no clock. Only revocation needs the log.
The check for `read_only` is on the HTTP method, so a new route cannot forget it. A repeated submission proposes nothing and still returns
a signature, so the token is also checked again when a body ends. Until all gateways are upgraded, that second check is the only one.

Requests are indexed by token id, which adds one key to each. Without the index, tracing a leak through 20 million requests would take 2,000 pages
of 10,000 scanned requests. The cost of the key was not measured by itself.

## What a token for one group learns

A request id is a hash of the group and the idempotency key, so 403 against 404 confirmed guesses such as `left-pad-2.0.0`. Both are now 404.
The status could not simply omit its totals, because the Python client of 0.1.0 requires them. Stored totals per group would need a
migration that reads every request, so they are counted in memory from the gateway's start. A cursor is still a position in the cluster's history,
from which a token can estimate the total rate, but not any group's.
