# `can_sign` and the coordinators' states were wrong

**Found by** independent models' checks of progress, of upgrades, and of the console.

| symptom | cause | fix |
| --- | --- | --- |
| Retired members counted as spare. | The view lists no retired signer as offline. | A group's availability reads them from the manifest. |
| A clock that was ahead hid a stall. | The stall's start came from the accepting gateway's clock. | Its length is measured on the leader's monotonic clock. |
| A group that signed was shown as unable to, and a slow member as silent. | Any suspended request kept the stall and its start. | Each signature restarts the 5 s. |
| Stopped coordinators were connected, and members got the blame. | Only the link was read. | A coordinator that is silent for 3 s is not connected, and its reports are ignored. |

**Tests.** `crates/gateway/tests/state_machine/cluster_view.rs`.
