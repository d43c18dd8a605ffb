# A backlog of large payloads

## Problem

In a check on separate machines, a 3 s outage of all gateways left about nine requests of 8 MiB and fourteen of 1 MB pending. Small
requests of all groups then took 18 s at the median for most of a minute, which breaks P9. In a similar burst the coordinators had idle
cores and sent 30 to 60 MB/s. One attempt of 8 MiB sends 84 MB, so the scarce resource is the coordinator's uplink.

## Cause

A full uplink makes replies late, and each reaction to lateness sent the payload again:

- **Coordinator.** A timeout started a retry while the first copies were still queued. The timeout of one small package also marked all large
  packages on its link as late. Timeouts demoted signers, and each probe of one repeated a whole large attempt.
- **Gateway.** Hedges, 60 ms of silence and the 5 s lease each copied a large request to another coordinator, until all had it.
- **Both.** Small requests shared a queue and a byte limit with their group's large ones. A group whose large request was at every coordinator
  could dispatch nothing.

We found these by reading, and measured them only in the two sets below. The signer and the transport needed no change.

## Changes

1. **Size classes.** Requests of up to 16 KiB have their own queues and wait for no group's byte share. The lease of a large request allows for
   the bytes before it, and a copy goes only to a coordinator that holds less than 8 MiB.
2. **Replies release the uplink.** A copy counts against the [bound on bytes in transfer](coordinator-rebuild.md) until it is answered, and no longer only until
   its timeout. A signer that has been silent for a second does not count. A new attempt's own bytes count, so two of 8 MiB run one after
   the other. Large packages keep their own timeouts and get no probes.

## Measurements

One 8-core machine: 3 gateways, 4 coordinators, 150 signers, 200 groups, 80 ms to two thirds of the signers. In a network namespace, `tc` limits
each coordinator's traffic to its signers to 250 Mbit/s, with a 3 MB queue. The lab's `slow_links` limits each connection apart, so it cannot model this.
The load is 30 s of 200 small requests/s, with 18 of 8 MiB and 34 of 0.06 to 2 MB: about half of the uplinks' capacity. All gateways are killed
at 8 s for 3 s. A request is missing after 60 s. The first and the last row have four runs each, three of them alternating; the others have one.
A build shared the machine for 20 s of the run whose p50 is 14.0 s.

| version | small p50, s | small p99, s | small missing | 8 MiB signed | slowest 8 MiB, s | repeated dispatches |
| --- | --- | --- | --- | --- | --- | --- |
| before | 14.0 to 18.1 | over 60 | 28 to 32% | 0 or 1 | over 60 | 8,819 to 9,995 |
| the bound, released by timeouts | 1.2 | 6.9 | 0 | 18 | 57 | not recorded |
| the bound and change 1 | 1.8 | 33 | 0 | 3 | over 60 | 3,691 |
| the bound and change 2 | 0.50 | 6.2 | 0 | 18 | 31 | 800 |
| the bound and both | 0.23 to 0.25 | 4.2 to 5.0 | 0 | 18 | 18 to 29 | 377 to 680 |

The p99 includes the outage. Our first guess was that the gateway's copies were the main cause, and the third row refutes it: without change 2,
change 1 made this run worse, probably because the blocked groups had been shedding load. A bound that
timeouts release holds only while the uplink is as fast as the timeouts assume.

## What remains

- A full uplink still queues and drops packets, so small requests take about 0.24 s beside large ones, and 0.09 s otherwise.
- The coordinators sent 3.7 to 3.9 GB where about 2 GB are needed. Before, they sent 11 GB without finishing.
- Members that answer pings but withhold shares of 8 MiB packages keep their copies counted until the attempt is forgotten, 10 s after its
  timeout. Six such copies make another request of 8 MiB wait for that at this coordinator. We have not measured it.
