# Releases took 4 to 5 s while the client's region was lost

**Symptom.** In both [runs on separate machines](../decisions/three-regions-on-separate-machines.md), four or more of 30 releases of 500 packages took 4 to 5.2 s, against a median of 0.7 to 0.9 s.

**Cause.** The time is in the client's HTTP connection, and not in scheduling. Each release came from a new client. With its own region lost, it sent the batch to the first URL, 90 ms away, and TCP's receive windows stayed near 90 kB in both directions.
The test machines' MTU of 60,000 causes about half of the time. A new client [now waits for the nearest gateway](../decisions/degraded-regions.md).

## Wrong guesses

The runs had a cheater in every group and a paused signer, so the first suspects were P4's holds, the budget of share checks, and cases that wait 4 s for a paused member. The lab did not reproduce it with 15 signers in each of 4,000 groups, 900 requests/s and 80 ms:

| programs | faults beside the cheater | releases | median, ms | longest, ms |
| --- | --- | --- | --- | --- |
| 1563d643 | two signers paused at a time | 20 | 359 | 1,004 |
| 0.3.0 | one signer paused at a time | 20 | 480 | 1,557 |
| 1563d643, three regions, new clients | one signer paused at a time, and the client's region cut off for 20 s | 12 | 1,165 | 1,502 |

The next guess, an upload that waits for a dead gateway's timeout of 3 s, was wrong too: no release failed at any gateway.

## Trace

1. The original reports have no time for each release, but `signed_count_by_second` shows when its 500 signatures arrived. The late ones were sent during the region's loss, from second 119 to 179, or in the 6 s after it. The cheater started at second 40, and the releases of the next 80 s were not late.
2. In the lab's regions, every release during the loss went to gateway-0: 90 ms from the client and 140 ms from the leader. The leader itself was 60 ms away. A new client sends to its first URL before any probe has returned. It leaves a gateway that is silent for twice the best round trip, which
   moves it to its own region while that is up, but not from 90 to 60 ms. A body of over 256 KiB takes no shortcut (`Execution::check_attempts` in `crates/client/src/failover/mod.rs`).
3. The lab's delays do not reach TCP. With real packet delays (`experiments/delayed-tun/`), 100 groups, 300 requests/s, **no cheater and no pause**, releases during the loss took 3.8 to 5.1 s.

`ss -ti`, sampled every 0.25 s, divides the release of 5.1 s:

| phase | time, s | limit |
| --- | --- | --- |
| Connecting, and uploading 1.4 MB | 1.9 | The gateway's receive window stayed at 54 to 111 kB, and limited the sender for 87% of the time. |
| Forwarding, two commits, and signing | 1.1 | The lab measures about the same. |
| Downloading 1.7 MB of envelopes | 2.1 | The client's receive window stayed at 47 to 92 kB. |

With an MTU of 1,500 the same windows passed 500 kB within a second. With 60,000 they hold about two segments, and Linux 7.3's autotuning mostly did not grow them. Why it did not was not traced, and the separate machines' sockets were not sampled.

## Measurements

Each cell has the three releases of one run, in seconds. The machine was shared and busy, the congestion control was BBR, and the run of 0.3.0 had fewer CPUs.

| programs | MTU | defaults | the leader's URL first | `net.ipv4.tcp_rmem = 4096 4194304 33554432` at both ends |
| --- | --- | --- | --- | --- |
| 1563d643 | 60,000 | 5.1, 4.8, 3.8 | 2.5, 1.5, 2.3 | 3.1, 2.3, 1.7 |
| 0.3.0 | 60,000 | 5.2, 4.6, 4.1 | 2.5, 3.9, 3.4 | 3.2, 2.5, 2.2 |
| 1563d643 | 1,500 | 2.6, 2.6, 2.4 | 2.1, 1.6, 1.6 | 2.2, 2.3, 2.9 |

So 0.3.0 does the same. An earlier run of 1563d643 with the defaults took 4.1, 4.9, 4.7 and 4.3 s, and 1.6 and 1.7 s from a client that kept its connections.
The load came from the lab, which shares the Rust client's failover but has its own HTTP/2 connections. The shipped clients were not measured.

## Options

The first was built later. None touches the coordinator, so none affects P4 or P6.

| option | gain | cost |
| --- | --- | --- |
| A call of over 256 KiB, from a client that has heard no gateway, waits for the first ready probe. **Try this first.** | Up to that of the leader's URL first: 0.8 s at an MTU of 1,500, and 2.5 s at 60,000. It also spares the upload that is hedged today when the first URL is remote. | One probe to the nearest gateway, which may not be on the shortest path to the leader. It needs a rule for when none is ready, and the Python client needs it too. |
| The clients ask for `envelope=false`, and build envelopes from their own payloads. | Most of the download: about 0.6 s, and 2 s at 60,000. Estimated. | Each format's envelope would be built in both clients. Callers of the HTTP API can already do this. |
| The gateway sets `SO_RCVBUF`. | For the upload only, and nothing at an MTU of 1,500, going by the last column. | It turns autotuning off, and `net.core.rmem_max` caps it. Rejected. |
| Large bodies take shortcuts too. | Not measured. | Two copies share the uplink, which [stopped uploads before](uploads-on-a-slow-uplink.md). Rejected. |

A test for the first option fits `crates/client/src/failover/tests.rs`: with round trips of 90 and 60 ms, a new client's large call must go to the second gateway only.
On machines with such an MTU, raise `tcp_rmem` before measuring releases from new clients.
