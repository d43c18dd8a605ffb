# Editions of the manifest are committed to the log

## Problem

Gateways passed signed editions to each other beside the log ([manifest-delivery](manifest-delivery.md)), on the argument that signed data with a serial
needs no consensus. It does, once an answer depends on it:

- A gateway that had missed an edition was ready, and gave a final 404 or 413 for valid requests.
- A leader refused acknowledged requests as `group_retired` after a later edition had undone the retirement, with no fault.
- Two editions could share a serial, and a replaced gateway could accept one that no other node could fetch.

Each earlier fix added a report, a wait or a quorum: the `Stored` majority, notices with addresses, and refusals that waited for every gateway's serial.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What the log carries | The records that changed, in chunks of 64 KiB, and then one compare-and-swap | The whole manifest: 22 MB for each edition at 4,000 groups, and 525 MB at 100,000. |
| The order of a list | Each record names its predecessor | The index as the key: one insertion would rewrite all later records. Sorting by name: signatures of release 0.3.0 cover the order. |
| The digest | A multiset hash, the sum of the records' points in ristretto255 | XOR or a sum of SHA-256 values has cheap collisions. A Merkle tree needs stored inner nodes; this needs only the last digest. |
| The commit's cost | Values are written once under their publication's id, and the commit switches an index | Moving staged values would copy the whole first edition in one batch on the apply thread. |
| The compare-and-swap's token | A revision | The serial: new signatures of one edition keep it, and a stolen key could commit the highest one. |
| A refusal by the edition | `InEdition` applies it only under the digest that decided it, and the leader decides again after each load | Refusing in the store, which would have to parse the manifest on the apply thread. |
| A rejection by the edition | Final only if that edition is the committed one after a read barrier | Comparing the peers' serials, which a gateway lacks exactly when it was cut off. |
| An acceptance by the edition | Unconditional; the leader refuses the request if the committed edition does | `InEdition` here too: every gateway would fail all new requests while it loads. |
| The signed header's transport | Its signature alone, in an HTTP header | A field in the body, which gateways of 0.3.0 reject. |

## Unsigned editions

The first design let SIGHUP propose a file, and had every gateway verify the registry's signature. Those conflict: a file has no signature, and running any
unsigned commit would let one stolen gateway key replace the manifest. So a gateway runs a committed edition if a pinned key has signed it, **or** its own
files hold the same digest. Otherwise it is not ready, and says why.

That makes a commit that others cannot verify an outage. So gateways report their files' digest and their pinned keys to each other, and a proposer waits until
the others can follow. The links between gateways therefore stay, as does the leadership transfer to a follower with a later edition.

## Which calls wait for a load

At first every read barrier waited until the committed edition was loaded. New requests pass no barrier, but they do wait for one once barriers lag by a second, and
all gateways load at the same time. So a publication stopped signing. Now only the calls that read the manifest wait; a rejection by the old edition is a 503 anyway.

Adding one group to 4,000, beside 150 requests/s, with 123 nodes on four CPUs of a busy machine. These are single runs, and only 0.3.0 is a release build:

| | p99 before, ms | p99 during, ms | longest time without a signature, ms |
| --- | --- | --- | --- |
| every barrier waits, two runs | 154, 68 | 2,378, 1,823 | 1,274, 980 |
| only readers of the manifest wait | 89 | 565 | 266 |
| 0.3.0 | 111 | 880 | 363 |

The wait also ends when a load fails, so that such a gateway can still say why.

## A wrong guess about restarts

A start first asked the store whether an edition was committed. A killed process loses the store's last writes, so a young cluster's gateway restarted with none, and
would have taken a later `manifest` file for the running edition. An empty file beside the gateway's copy now records that the copy was committed.

## A wrong guess about serials

The leadership went to the gateway with the highest serial. But an empty gateway that cannot verify the committed edition keeps its `manifest` file, which can have any serial.
With a later one it took the leadership and kept it, and the groups that its file lacked signed nothing. A manifest that is not the committed edition now counts as serial 0.

## The simulator

A ninth of the seeds publish conflicting, forged and undone editions under faults, with loads that lag by up to 500 ms. All of the first 2,000 seeds pass. Of the first 400:

| removed | seeds that fail |
| --- | --- |
| The condition on a refusal | 24 |
| Deciding again after a load | 10 |
| The check of a rejection | 41 |
| The check of the signature | 32 |

## Earlier reproductions

One script gave an empty gateway a file that redefined a used group, and waited until it was ready. Such a gateway is now not ready unless it can verify the committed edition.
`empty_gateway_whose_file_redefines_a_group_serves_only_the_committed_key` replaces the script, with the same verdict on the public key.

The fault tests gave each gateway its own manifest with the addresses of its proxies. They now redirect in the connector, with the same links and faults.

## Left for later

[Incremental editions](incremental-editions.md) have since replaced the linked records and their multiset hash.

Only the log's cost follows the change. A publication still sends, parses and hashes the whole manifest, and each gateway still writes a whole copy, with which
it starts before its store has caught up. The signatures of all extracts change with each serial, at about 140 bytes for each signer.
