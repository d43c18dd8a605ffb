# Showing a stall

## The wrong maximum

The console computed latency from the newest 200 signed requests, by order of acceptance. After a stall, the requests that had waited longest were the
oldest, so it showed 2.7 s for a wait of 30 s. While nothing was signed, it kept showing the same 200.

A larger sample has the same bias at a higher rate. The leader's histogram has no scope and restarts with each leader. So every replica now records
waits as it applies outcomes: all of the last 5 s for the quantiles, and a sliding maximum over 5 min for each group, with at most one entry a second.
The maximum includes pending requests. In the page, a value that may be out of date is null, so no view can print it.

## Who is missing

| source | tells | limit |
| --- | --- | --- |
| The leader's links | offline signers, for idle groups too | A stopped process keeps its link until that times out. |
| A coordinator's `Blocked` message | declining and silent members, with reasons | Only while a request fails. It is unverified. |
| A probe of every group | all of these | 4,000 groups would sign continuously for display. Not built. |

The first two are combined. A `Blocked` report counts only while the dispatcher lists the group as stalled, so one lying coordinator cannot mark a working group.

The view is not in the log: links flap, and a display is not worth a commit. Start times would then restart with each election, so a new leader takes
them from the last view that it received. The view is published every second, and at once when the number of links changes. Otherwise a cluster
that had just become ready would say for up to 2 s that no group can sign.

The first version hung the leader within seconds. It held a borrow of the replica's status while it asked the failure detector for the followers' reports,
and the detector updates that status under its own lock.

With five members dead and one that delays its shares by 1.5 s, the group signed every 1.5 s, and yet was reported as stalled in 12 of 16 polls. So a stall now
counts from 5 s on. The same member was listed as slow with 0 ms, because each timeout triggers pings, which it answers at once. The list now shows
its last share's time if that is longer.
