# Admission beside stalled groups

Problem: a healthy group's release must be admitted however many others are stuck. [It was not](../bugs/stuck-groups-limit-healthy-releases.md).

The figures follow from the default limits, for a release of 10,000 beside groups that hold all that they may. Only the chosen rule was built.

| option | admitted | verdict |
| --- | --- | --- |
| Only cap the shares, and round none up for a stalled group | 188 | Fixes the two reported cases, and no real release. It is kept as a part, since it needs no report. |
| Healthy groups share what the stalled ones leave | 8,000 | Chosen for bytes, which are memory: 128 MiB remain for one release, or 96 MiB if thousands of stalled groups also fill their shares. |
| The same, with only a quarter for stalled groups | 10,000 | A short outage would reject part of one group's release, and groups that stall after their admission still hold everything. |
| Refuse the stalled groups' requests | 10,000 | It turns a delay into a final refusal. |
| Do not count stalled requests at all | 10,000 | Each further outage would add up to 32,000 requests, without a bound. |
| **Do not count them, within twice the limit** | 10,000 | Chosen for the number of requests. That limit bounds the wait, to which stalled groups add nothing. |

On real processes, with 4,000 groups of which two held 16,000 live and 48,000 backfill requests, a healthy release of 10,000 had 940 signed and 9,060 rejected on 0.4.0. All are now signed. One run each.

## The sum

A group's state changes with the leader's report, which the store does not know, so the store cannot keep the sum. The acceptor computes it only for a request that the cluster's limit would otherwise reject.
It visits every group that has had a request, and is reused until the report changes or one request has started or ended for each 64 of those groups. That was not timed.
An outdated sum moves a healthy group's limit, but never the capacity, which is checked against the current total.

## What remains (K16)

Until the report, a stuck group and a healthy one look the same, so no rule guarantees more than the limit divided by the number of groups. Bytes that were admitted by then stay in memory.
From 8,001 groups on, the shares no longer hold one request for every group; before, that began at 16,001, at the price of halving every group's limit.
