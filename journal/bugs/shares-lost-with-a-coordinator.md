# A killed coordinator takes its unreported shares with it

The journal suspected it, and an independent model reproduced it: a coordinator was killed in a burst, and the cheater stayed in most of the groups in which it had sent that coordinator an invalid share. This is not fixed.
No member has observed those shares, so the brief's promise does not cover them. The options were weighed by reading, and none was built:

| option | verdict |
| --- | --- |
| The coordinator syncs the package and the envelopes of each failed attempt | Saves the checks that wait for the budget, at up to 8 MiB a write. It saves no share in flight, in a socket or in an attempt that has not failed yet. |
| It syncs every package before it sends it | A sync per round, and the cheater's share is still lost with the link. A cheater does not send it twice. |
| Members send their shares to each other | A cheater sends its share only to the coordinator. |

Syncing only finished proofs would pass the expected-to-fail test, and save nothing that still waits for its check. It would put files of up to 8 MiB on a node that stores no protocol state, so it was not built either.

The request is dispatched again. If the cheater is selected and cheats, it is excluded then; if it is not selected, it delays nothing. `coordinator_crashes_at_each_step` covers the first case.
