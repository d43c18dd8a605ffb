# An unapproved requester and its group's circuit

Problem: in the [fault check](independent-check.md), requests of a requester that no member had approved delayed approved requests of the same group by 1.2 to 3.3 s.

Members decline such a request without a signed decline, so it stays pending. Three of them with no signature in between open the group's circuit. An approved request was then suspended too,
until one of the probes, at one a second, selected it. `unapproved_requester_or_format_delays_no_approved_request_of_its_group` reproduces that with scripted coordinators.

| option | result |
| --- | --- |
| Do not count declines with the reason `Unauthorized` | Not built. 8,000 such requests would each go to every coordinator, and the gateway cannot verify the reason. |
| Let one new request a second pass | Not built. A probe costs 5.2 attempts, so a second one would exceed the limit of 10 a second. The unapproved requester could also take each turn. |
| One circuit for each requester | Not built. Every gateway is a requester, so a group would lose the order that rate-limited members need, and recover once for each gateway. |
| **The first request of each requester and format that has not failed passes the open circuit** | Chosen (`crates/gateway/src/dispatch/terms.rs`). A signature releases all requests that wait behind it. |

In virtual time, with a round trip of 80 ms, and with 3 to 2,009 pending requests of an unapproved requester or format:

| | before | after |
| --- | --- | --- |
| one approved request, ms | 1,620 to 1,815 | 80 |
| 20 approved requests, ms | 1,975 | 160 |

A group whose members decline everything gets one more probe for each further requester and format, once until its next signature. Five such requesters raise 20 dispatches in 20 s to 25.
In the simulator, 8,000 declined requests cause 5.2 attempts a second as before, and 5.4 to 5.5 with a temporary change that had three gateways authorize them.

One case remains. If three requests keep failing, for example because a hook is unavailable for their statements, a new request with the same requester and format still waits for a probe.
So does a requester whose first request a faulty coordinator fails. The change was not measured on a cluster.
