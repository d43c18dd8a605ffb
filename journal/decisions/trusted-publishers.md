# A CI job's own identity

**Problem.** Every pipeline held a long-lived token, and for token holders the gateway's key authorizes the statement. So one broken-into gateway
could have anything signed in those groups, whatever the threshold. [publishing.md](../../docs/publishing.md) describes the result. None of the options that
lost was built; they lost on the reasons given.

## The gateway's credential

| option | for | against |
| --- | --- | --- |
| Exchange the ID token for a short-lived API token, as PyPI does | Nothing else changes. | A job usually signs once, so it pays two commits for one. The token table grows with each job. |
| A table of publishers beside the tokens | | Scopes, budgets, attribution and the rule that the log decides a revocation would all exist twice. |
| **A publisher is a token record whose secret is discarded** | An ID token resolves to that record, and the rest of the API cannot tell. | A call has one record, so of several matching publishers one must win. |

The union of all matching publishers would be friendlier, but a command names one record, so the removal of another could not overtake the call.
The most specific rule wins, and the API refuses an equal rule that would hide a group of an earlier one.

A bound token is seen by members, so it needs its key's signature. That signature covers the token's hash and not each call: it goes only to gateways,
where it is as secret as any bearer token, and `curl` and proxies need nothing new. A gateway that steals it can read and cancel for minutes, which it can anyway.

## The publisher in the manifest

Release 0.3.0 rejects unknown fields, and so does every published checker. A manifest of version 2, or a second signed document, needs its own extracts, delivery,
rollback rules and approvals. Instead **the requester's key is the rule's hash, mapped to the curve.** Nobody can sign under it, so an old member that approves it approves nothing,
and retiring, withdrawing and `policy.requesters` work unchanged. Evidence never held the authorization, so accusers and checkers needed no change; a test confirms it.

The rule could travel with the token, since the key certifies it. Then an operator would approve an opaque key that makes the signer fetch from a URL that
they never saw, and the first job would wait for that fetch. So the operator approves the rule's text, from a file that needs no trust.

## The token's way to the members

| option | cost |
| --- | --- |
| In each round | 1.6 kB for each of ten members and each request, new dispatch and round messages, and no signing through a coordinator of 0.3.0. |
| Members ask the leader | One more wide-area round trip for a job's first request, which is usually its only one. |
| **The leader sends it before the dispatch, and a member that lacks it asks** | A round can arrive first, so it must be able to wait. A member needs a leader for a new job. |

The wait starts only after a round was rejected for an unknown key, so the path of a listed requester has no new step.

## What a job signs

The plan was today's `Authorization`, with the descriptor hash. But a job has no manifest, and a gateway that supplied the hash could name another group
of the same publisher. A job signs the deployment's and the group's ids instead, which it knows, and needs no look-up.
It keeps one key across renewals: with a key for each token, a retry after a renewal would have to rebuild its body.

The store ends a job at a tick of the running time and refuses its pending requests in the same command. Shortening each request's deadline instead could not tell an expired
authorization from a deadline after a renewal, and would have left the tokens to another collector. That tick scans the pending requests, but only when a job ends.

An audit record has the claims and the token's hash. The token is the only proof that the issuer made those claims, so it is kept once for each job, in a file
beside the log, and no share waits for that file.

## Measurements

`scripts/measure/measure-publisher-waits.py`: lone requests of five kinds in turn, 3 gateways and 15 signers on 12 hardware threads of a shared Zen 5 machine with a load average of 250.
The figures are the median wait beside a bearer token's, with the issuer's keys cached.

| who verifies | token | no delay, three runs of 400 (7.0 to 8.1 ms) | 80 ms round trip, one run of 60 (87.8 ms) |
| --- | --- | --- | --- |
| gateway | known | +2.9%, +2.9%, -0.5% | +0.3% |
| gateway | new | +4.6%, +4.3%, +5.2% | +0.8% |
| members | known | +3.1%, +1.7%, +2.4% | -0.2% |
| members | new | **+20%, +18%, +19%** | +1.3% |

Two later runs without delay were noisier, with a 90th percentile of over twice the median. In the table's order they gave -5% and -1%, +10% and +11%, +4% and +1%, and +20% and +8%.

The goal was 10%. A job's first request misses it by about 0.6 ms when all members share one machine: the leader writes to 15 links, and 15 signers each spend 0.12 ms on RSA and about as much on the rest.
The accepting gateway could send the token during the request's commit, and hide that. It needs a path from the API to the links, for 1.3 ms of a job that has just waited for its token over the internet.

A signer without an approved publisher starts no thread and no fetch, and its tables are empty. It still pays for the code. In the `dist-signer` build, with 24 groups and a light load, in two runs:

| resident | before | after |
| --- | --- | --- |
| private | 1,185 to 1,204 kB | 1,237 to 1,239 kB |
| pages of the program and libc, which all signers of a machine share | 6,818 to 6,824 kB | 7,311 to 7,346 kB |

The program grew by 750 kB. The kernel maps 64 kB around each fault, and the new functions lie between used ones, so two thirds of them count although they never run.
Ordering the used functions at link time would remove that and much of the older code. A separate program for the fetch would remove less than half, and be a second file to install.

## Wrong guesses

- Code that never runs was expected to cost no resident memory.
- `jsonwebtoken` has no `ring` backend any more. Its provider interface takes one in 30 lines.
- The first cache of verified tokens skipped the check of the issuer, so a removed publisher got `claim_mismatch` for a known token and `untrusted_issuer` for a new one.
- Renewing at half of the lifetime is not enough: a paused client sends an expired token. Both clients now replace it and repeat the call.

## Independent check

Another model read the code, and ran separate processes that were set up through `registry.toml`, with an ES256 issuer of its own.

**Found: a changed rule stopped its publisher's jobs.** The new rule must be added first, to get its requester key. It outranked the listed one at once, so every job got
`authorization_required` until the members had approved it and the edition was published. The record that authenticates a call and the rule that members verify are now chosen apart:
members get the first matching rule that the manifest lists. A choice for each group would also cover an edition that switches only some groups, but the store and the members keep one rule
for each job key. The test is `jobs_keep_signing_while_a_changed_rule_waits_for_its_edition`.

These held:

- Another repository's job could not read, list, cancel or submit a group's requests.
- 1,000 pending jobs were signed within 8 s of a kill of all gateways and signers.
- Beside 1,500 pending jobs with a withdrawn key, another group's jobs took 10 ms. The first new job of their own group took 1.8 s, and later ones 10 ms.
- 300 connections with an invented key id, at an issuer that took 4 s to answer, delayed no job.
- No file held an unbound token or a proof of possession.
- Jobs were signed through a coordinator of 0.3.0, beside a member of 0.3.0.
