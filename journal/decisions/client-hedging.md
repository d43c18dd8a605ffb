# Hedging in the clients

## Problem

A call that a silent gateway held waited 3 to 5 s in the shipped clients and 1 s in the load generator, which had its own failover. So the
benchmark did not show what users got, and faster elections could not have helped.

## Options

| option | why not, or why |
| --- | --- |
| Hedge after a fixed time, or after a latency percentile | A wait says nothing about the gateway: a straggling member, a release or a stuck group would all cause hedges, most of all under overload. A command that makes one call has no percentile. |
| HTTP/2 pings | They need HTTP/2 end to end, a proxy answers them itself, and a gateway that has lost the majority answers them too. |
| The gateway writes bytes while a call waits | It changes the response for every caller, and proxies buffer it. |
| **Probe `/readyz` while a call waits** | Chosen. It works over HTTP/1.1, through proxies and with released gateways, and one probe serves all calls of a client. |

Details that were decided on paper:

- **A hedge needs a witness.** It goes only to a gateway that has answered since the silence began. So a stall of the client, its uplink or all
  gateways causes none, and a hedge does not go to the second gateway of a lost zone.
- **Probes thin out with the call's age.** At a constant 20 ms, 8,000 stuck pipelines would send 400,000 probes a second. At an eighth of the age, a
  wait of 2 s costs about 30, and later polls one a second.
- **A new client does not race its gateways first.** That would add a round trip to every command. It calls the first gateway and probes all, and
  leaves one that has never answered after twice the best round trip plus 15 ms.
- **Penalties apply only to a minority.** Otherwise, near capacity, the last gateway without a penalty would get all the load.

## Figures

In virtual time (`failover/tests.rs`), with a round trip of 2 ms and two of five gateways lost: a client with connections waits 60 to 90 ms longer and
sends one hedge, its next call waits nothing, and a new client waits 20 ms longer. Without hedging the same call waits 3.0 to 3.2 s longer.

## What failed

The first ranking put any gateway that had ever answered before one that had not. A gateway that answered each batch with 200 and every item with
503 then kept its calls for good while the other's probes failed. Gateways that are down now take turns by their last failure.

## The load generator

It shares one `Failover`, so after a loss only the calls in flight pay for the detection. Separate commands each pay the 20 ms of a new client
while their first gateway is down. `scripts/measure/time-clients.py` measures that with the real command and the Python client.

## Items that are unavailable

On separate machines, `frostproof sign` once took 1,044 ms around the partition of a leader that was first in its list. The other two clients waited at most 168 ms longer, and the call's timeline was not recorded.

We looked for a timer of 1 s. A gateway without a leader answers a batch with 200, each item with 503, and `Retry-After: 1`. Both clients then avoided that gateway, but still waited the second.
The items now go to another gateway at the next poll interval. That happens once per gateway and penalty, so a cluster that refuses everywhere still gets its `Retry-After`.

That is not shown to be the cause. The load generator got no 503 in that fault, and none of 1,010 runs of the old command took a second while its first gateway had no leader.
Only the command's timing includes file operations, so a stall of the client's disk would also fit.
