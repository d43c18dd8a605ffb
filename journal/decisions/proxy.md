# Failover for callers that do not hedge

## Problem

A health check steers only new calls. A call that a silent gateway already holds waits for a timeout, and that timeout must exceed the
longest `wait`. So fast elections give nothing to `curl` behind a load balancer.

## Options

Longest call in ms, in three alternating runs. The method is in [docs/proxy.md](../../docs/proxy.md#haproxy). The machine's load average was 65 to 70 on 32 cores,
so differences of under 50 ms mean nothing.

| HAProxy 2.6 | no fault | follower paused | leader paused | errors in each fault run |
| --- | --- | --- | --- | --- |
| default checks, `timeout server 5s` | 28, 47, 76 | 5,003, 5,008, 4,996 | 5,053, 5,006, 5,003 | 20 |
| checks every 30 ms, `shutdown-sessions`, `retry-on` in the same backend | 62, 54, 130 | 124, 84, 137 | 148, 142, 75 | 0 |
| the same, with the retries in a tier before it | 51, 75, 76 | 105, 125, 121 | 122, 115, 130 | 0 |

nginx was not tried: its free edition has no active health checks, so only a timeout ends a held call.

## Decision

Two tiers. The first guess was that HAProxy never retries a call that it has ended itself. That was wrong, and one tier is as fast.
The second tier stays for another reason: every gateway fails `/readyz` during an election, and on a busy proxy all fast checks can time out together.
A retry within one backend then finds no server. A retry from the outer tier selects the backend again, and falls back to the one with slow checks.
For one tier, move `retries` and `retry-on` into `responsive_gateways`.

Only calls that can be repeated use the fast checks. Otherwise each false alarm would break a batch of 10,000 in the middle.
