# Clients across regions

## Problem

When the leader's region was lost, a client that had just started waited 5 to 7 s longer, although the survivors elected a leader within 1 s. Afterwards, clients used the nearest
survivor even where its path to the new leader was twice as long as another's.

## Causes and changes

| cause | change |
| --- | --- |
| Among gateways that were down, one that had never failed a call came first. That is the silent one, since its calls take seconds to fail. | A gateway that answers, even with 503, comes before a silent one. |
| Leaving a silent gateway cost hedge credit, of which a new client has 16. Further calls waited for two response timeouts. A 429 suspended all hedges, so a backfill could not leave a lost region at all. | After 250 ms of further silence the gateway counts as lost, and its calls move without credit. The budget protects busy gateways from duplicated work, and a lost one does none. |
| A hedge needed a ready target, so it started a probe's round trip and a handshake after the election. | The calls of a lost gateway also go to a survivor that is waiting for a leader, which holds them. |
| A 503 has `Retry-After: 1`, the least that the header can say. | Once in each call, that delay ends when the gateway reports that it is ready. A gateway that is ready and fails every call gets one more attempt. |
| Survivors got the 5 s penalty for the time without a leader, and a returning region for its outage. | Only a late answer earns it, which suggests packet loss. |
| The choice knew only the client's own round trip. | `/readyz` reports the gateway's round trip to the leader, and the client minimizes the sum. |

Sending every call straight to the leader is as fast and simpler. We rejected it on paper: the leader's placement learns where the clients are from the gateways at which calls arrive.

## Figures

The longest added wait in virtual time (`crates/client/src/failover/tests.rs`), when two of five gateways fall silent and the election takes 400 ms:

| the survivors | calls | before, ms | after, ms |
| --- | --- | --- | --- |
| hold calls | 1 | 501 to 506 | 401 |
| | 200 | 3,090 | 400 |
| answer 503 | 1 | 501 to 506 | 454 to 456 |
| | 200 | 3,094 | 454 to 456 |

New clients and those with connections gave the same figures within those ranges. The changes were not measured one by one.

## A wrong guess

The first version still showed 3,090 ms. The test's gateway never answered a call that it had received without a leader, which no real gateway does.
