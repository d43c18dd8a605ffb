# Each call and command names its state, or happens once

**Problem.** A client repeats a call at another gateway, and the log repeats a command at another leader. The abandoned copy can wait in a socket or a suspended process for any time.
Most handlers read the current state when the copy arrived, and most commands were idempotent only while their record was stored. An independent check showed five wrong results from that, and a sixth later.

## Calls

| option | result |
| --- | --- |
| A time in each call, and a maximum age | It needs the client's clock, and any maximum still allows a late call within it. Rejected without a trial. |
| A call id for every route, in a replicated table | The table needs an expiry, which is the same problem again, and works only from the new command version. |
| A field or query parameter | Gateways of 0.4.0 answer 400, so clients would have to detect the release. |
| One header for each call, using state that is already stored | Chosen. Old gateways ignore it, and it needs no new command. |

| call | guard |
| --- | --- |
| Retention | `If-Revision`. The gateway also no longer proposes again after a conflict. The client fails if another admin's period intervened. |
| Public shares | `If-Revision`, from a new `GET`, since a signer's operator could not read the revision. |
| Cancellation | `If-Accepted-At`. The sequence would be exact, but 0.4.0 does not show it. Two uses of a key are at least a retention period apart, so only clocks that differ by exactly that gap, to the millisecond, make them equal. |
| Adding a publisher | `Idempotency-Key`, which yields the record's hash. The store keeps a revoked hash forever. |
| Issuing a token | `Token-Hash`. Deriving the secret from a key and the admin token would let whoever learns a revoked admin token compute the issued ones. |
| Revocation, removal | None needed: an id is never reused. |
| Publication, enrollment | None needed: the serial and the set of groups only grow. |

Deriving a publisher's id from its content was the first idea. A removed publisher could then never be added again. Returning an equal stored publisher to a call without a key
would break a script that adds the new one and then removes the old id, and would not stop a call that arrives after the removal.

## Commands

`Accept` and `WithJob` are wrapped in `UnlessExpired` from version 5. It names the first pending sequence that the gateway saw before it looked for the key. Any copy of the request has at least that sequence,
so the command is void once retention has passed it. The count of accepted requests is not enough: a request that was pending during the check has a lower sequence.
A job's command also names the running time at which the job would have ended. A gateway that lags by a whole retention period answers 503.

Below version 5, a leader commits a follower's batch only in the term in which it arrived (`LeaderScope::OwnTerm`). Rejecting the batch unless the replica leads does not suffice, since a resumed leader still believes that it does.
Binding all of a leader's results to its term would make its successor sign them again after each transfer, so only those of version 3 are bound, which name no sequence. Reports of spare members are bound too: a mask can change and return.

The other commands were read for the same mistake. `Tick`, `SetRetention`, `PruneExpired`, `SavePublicShares`, `FinishAt`, `SaveAnswers`, `Exclude` and the editions' commands compare stored state.
`AddToken`, `ArchiveToken`, `Ban`, `ImportExclusion`, `SaveEnrollment`, `StartRunningTime` and the raise cannot be undone, and `MoveToSegments` changes no answer.
A late `OpenCase` can reopen a case that a ban dismissed: its check for a ban never matches, by design, and the members' answers then decide (P6). Its comment said otherwise.

## Calls without a header

Each is bound to what its gateway had applied when it read the call, before the read barrier. That covers a gateway that is suspended during the call, a slow body, and a resumed gateway that reads its sockets before it has caught up.
A gateway that merely lagged sees the same change, so the answer is 503 and not 412 or 404.
The first version failed every such call, and two tests of lagging gateways showed that it broke a script that calls two gateways in a row. So the call must also have waited a second, or the running time must have advanced by 2 s.

| call | fails if, since its arrival | option that lost |
| --- | --- | --- |
| Cancellation | The request was accepted, and retention can have deleted an earlier one with that id. The id filter says whether the store can have had one. | Comparing `accepted_at_unix_ms` with the arrival uses two clocks. Any deletion during the call would fail ordinary cancellations, since a loaded cluster deletes at each tick. |
| Retention, public shares | The revision has changed. | |
| Adding a publisher | Publishers have changed, and an equal one is stored or removed. | Any change would fail a script that removes one publisher and adds another through two gateways. |
| Issuing a token | Never. Nobody receives the late copy's secret. | |

No more is possible. Take a call that a proxy holds until after later calls, and a run in which the client sends the same bytes at that later moment. The gateways receive the same input in both, and must obey it in the second.
Requiring the headers would end every program that follows the documents of 0.4.0.

## Commands below version 5

A command of version 4 cannot expire, and its effect must stay as in 0.4.0. So the proposer checks the expiry itself, just before it hands the proposal to the log, against a state that a barrier has confirmed within 2 s.
The log's own timeout bounds the rest. A suspension between that check and the start of that timeout remains, since any check by the sender has an instant after it, and a leader of 0.4.0 makes none.

| option that lost | reason |
| --- | --- |
| A barrier for each proposal | A second round trip for each request during an upgrade, and the same instant remains. |
| An upgraded leader deletes nothing below version 5 | A leader of 0.4.0 still does, and a long upgrade would fill the disks. |

A gateway of 0.3.0 passes on results that name only the request's id (K26). Its code is fixed, and so is what a replica does with that command. An upgraded leader could drop it, but such a leader deletes nothing at version 3.

## What remains

- A submission that reaches a gateway after retention has deleted its request is a new use of the key. Telling it apart needs a read before each client's first submission, or the client's clock.
- A gateway of 0.4.0 behaves as before.
- A call of which no attempt succeeded has an unknown outcome, and can still take effect once.
- K17, K26 and K33, as above.

**Cost.** 10 bytes in the log for each request, 18 for a job's, and one allocation; the time was not measured. Cancelling, setting the period and uploading shares each take one more call.
