# Which declines are signed

Problem: signed policy declines let a gateway refuse a request for good (S3). A signer must therefore never sign one
for a cause that can pass, or that a coordinator can produce.

| cause | decline | why |
| --- | --- | --- |
| The organization's lists, or `deny` from its hook | signed | It is the organization's decision about an authorized statement. |
| A requester or format that the signer's manifest lacks | transient | Six stale manifests would otherwise refuse a valid request. |
| A rate limit, a failed hook, a blocked log | transient | It passes. |

The hook's verdict is a word on standard output. An exit status was the first idea, but an uncaught exception in a script
exits with 1 and would have become a permanent refusal. The hook is a process per statement and not an HTTP call: it needs no
client, address or credentials in the signer, and a script can call anything. The cost of a process start was not measured.

The rate limit counts statements, not rounds. Otherwise a coordinator could use up the organization's budget, and starve the
honest coordinators, by replaying one authorization.

The first version accepted any name under `policy.groups`, so a misspelled id silently left that group with the default
rules. Unknown names are now errors.

## What a decline names

A signed decline first named only the group and the statement. A review showed that a coordinator could keep six declines of a requester
that is not allowed, and use them to have an allowed requester's request for the same statement refused. It now names the requester
key and the request id too. A timestamp would also close the remaining case, a predictable idempotency key after a policy change, but
would make refusals depend on the members' clocks.
