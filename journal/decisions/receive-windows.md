# TCP's receive window in a release

**Problem.** On separate machines, the winning attempt of a release of 500 took 237 ms, where a single request's takes 85, and a package needed 1.5 attempts or more. The members' machines were under half busy.
The first guess was the members' CPU time. But 237 ms are three round trips, and the lab's delays do not reach TCP, so no run on one machine had met a window.

A coordinator sends each member about 300 kB of a release. Linux starts a connection with a receive window of 64 KiB, and enlarges it only as far as earlier round trips have filled it.
With 2,500 signers, a release is nearly always the first burst on its links. The late shares then caused the retries.

## Method

`experiments/receive-windows` delays real packets: 80 ms to two thirds of 300 signers and 2 ms between the other roles, with an MTU of 60,000 and BBR, as on the separate machines.
It ran on 32 virtual CPUs of a Xeon, with IFMA disabled and all data on a RAM disk, beside 100 requests/s. All rows ran release 0.4.0, the last two with a preloaded library that sets the option. Each row is one run of seven releases.

## Options

| option | median release, ms | the slowest | an attempt's start to a distant member's share: median; 90% | attempts per package |
| --- | --- | --- | --- | --- |
| 0.4.0 | 478 | 550 | 65 to 137; 201 to 282 | 1.2 to 1.9 |
| A window of 1 MiB at the nodes that dial | 275 | 414 | 54 to 61; 63 to 83 | 1.0 to 1.2 |
| Also at all listeners, and at the client | 321 | 345 | 53 to 78; 67 to 98 | 1.0 to 1.1 |

The last two differ by less than their noise: both wait for commitments in most releases. The listeners' windows were kept without a proven gain, since uploads and log entries pass through them.

| way to set it | verdict |
| --- | --- |
| `net.ipv4.tcp_rmem` | It works, but every member organization would have to set it. |
| `SO_RCVBUF` | It ends autotuning, which payloads of 8 MiB need, and `net.core.rmem_max` caps it at 208 KiB on most systems. |
| **Raise `SO_RCVLOWAT`, and restore it** | Chosen, with 2 MiB. Linux enlarges the buffer to fit the value, keeps that size, and goes on tuning it. |
| The same on the listening socket | Rejected: each unauthenticated connection could then hold megabytes of the kernel's memory. A listener waits for the TLS handshake, or for a valid token. |

Only Linux 7.3 was measured. An older kernel may announce less in its handshake, and open the window as packets arrive.

On separate machines, one run with this change took a median of 330 ms against 538, with 1.06 to 1.16 attempts for each package of a release without a paused member.

## The shipped client

`frostproof sign` on small files, from the start of the process to its end, with 15 members of two CPUs each and six coordinators. The first release is the first burst on its links. The new build has all changes to releases up to 519f3e9d. One run each, in ms.

| MTU | build | three releases of 500 | 10,000 |
| --- | --- | --- | --- |
| 60,000 | 358ba0f9 | 412, 250, 262 | 1,514 |
| | new | 182, 176, 183 | 1,329 |
| 1,500 | 358ba0f9 | 702, 286, 245 | 1,664 |
| | new | 570, 298, 250 | 1,670 |

## What remains

**With an MTU of 1,500 the gain is small.** The sender's congestion window of 10 packets then limits a first burst, and no socket option sets it. The manual names the route's `initcwnd` ([slow start](datagram-copies.md#slow-start)).

**The load generator's own window.** It asks for envelopes, and its window stayed near 90 kB for each round trip of 2 ms, so 1.7 MB took up to 55 ms after the last commit. Its HTTP library offers no access to the socket.
The shipped clients ask for no envelopes. The generator was left unchanged, so that the figures stay comparable.

**Tests.** `dialer_receives_a_burst_before_its_first_read_and_wakes_for_one_byte` and `receive_buffer_grows_only_on_request`. Both fail without the option.
