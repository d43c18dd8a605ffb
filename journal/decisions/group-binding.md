# Binding a group id to its descriptor

Problem: a response took `key_id` from the gateway's manifest and the signature from the store. After a restart with a manifest that gave
an existing id a new key, a replayed request returned a signature that did not verify under its `key_id`. A file in the data directory cannot
prevent that on an empty disk.

| option | verdict |
| --- | --- |
| Verify each signature before returning it | Needs the payload, which lists do not read, and lets new requests use the new key. |
| Commit all descriptors when a manifest is loaded | A wrong manifest on the first upgraded leader would bind old requests to the wrong key, and would burn ids that were never used. |
| **The first request binds its group** | Chosen. It costs no further commit, and the store settles a race between gateways. |

Release 0.1.0 stored no descriptor hash, but each request's authorization is a signature over it. So such a request is compared with the manifest by
one verification, and the newest one binds its group until a request of command version 2 does. No migration is needed. Opening a store that
has such requests costs one seek for each group.

A gateway that disagrees answers 503 for that group and keeps running. Exiting would take its vote, and all other groups, with it.

## Repeated calls

- A pending request was returned from the local state without a read barrier, so a follower could say 202 after another gateway had said 200.
- The log may commit a proposal twice, so `replayed` was derived by comparing the stored header with the proposed one. Two calls in one millisecond have
  equal headers. Each call now has a random id that is stored with the request.
- An unknown group was a final 404 before the look-up of the key. It is now confirmed like any other rejection.
