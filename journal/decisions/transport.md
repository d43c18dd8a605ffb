# Links between nodes

## Problem

The full topology has 17,500 links, nearly all idle, and each signature needs ten exchanges with processes that are asleep. The
starting design measured 120 µs per exchange, or 1.2 ms per signature, and the idle cluster has one core in all.

## Taken over from the starting design

TLS 1.3 over TCP with pinned raw keys. Its trial gave 10 KiB per idle connection for rustls against 38 KiB for quinn; QUIC was not
tried again. The same trial showed that a rejected client learns of the rejection only on its first read, hence the hello frame.

## Decisions

**One task per link, driving rustls directly.** tokio-rustls does the handshake only. With its stream and a codec, each link would
need its own read and write buffers, and rustls would read 4 KiB per system call. Instead the links of a thread share two 64 KiB
buffers, and all queued frames go into one write. The stream-and-codec version was not built, so the gain over it is not measured.
`strace -c` on the benchmark counts exactly one send and one receive per end for each write.

**Two liveness mechanisms.** The first plan was heartbeats alone. At 120 µs each, a 10 s period on 17,500 links comes to 0.42 cores,
and a signer would still need up to 10 s to notice that a coordinator's host had restarted. TCP keepalive wakes no process, so the dialer
probes every 5 s, and heartbeats run every 20 s for what keepalive cannot see. The idle timeout counts ticks and not elapsed time, so a
process that resumes from SIGSTOP does not close all of its links. No timer is touched per frame.

**Limits in the hello.** An end sends heartbeats often enough for the other's timeout and refuses locally a frame that the other would
reject. Otherwise two nodes with different settings would disconnect and resend for ever.

**Bytes in the event channel.** A channel bounded by count alone admits capacity times 4 MiB. Returning credit when the consumer drops
a frame would be exact, but deadlocks a consumer that retains frames. Instead a frame of n bytes enters only while at most 64 MiB / n
events are queued.

**A full handshake table waits.** Evicting the oldest handshake resists idle connections better, but when 2,500 signers dial a restarted
gateway it would evict honest handshakes before they finish. The cost is stated in `docs/internals/transport.md`.

## Measurements

`examples/link_cost.rs`, 2,500 links, both ends, on a machine shared with compilers. Two series of three runs, same transport code:

| measure | first series | second series |
| --- | --- | --- |
| CPU per exchange, one frame per write | 102, 105, 107 µs | 58, 66, 75 µs |
| CPU per exchange, ten frames per write | 12, 14, 14 µs | 7, 8, 12 µs |
| idle | 0.031 to 0.036 cores | 0.019 to 0.020 cores |
| plain blocking TCP, one connection | not measured | 18 to 75 µs in six runs |

Coalescing by itself gains a factor of 6 to 8 at ten frames per write, so the cost is per wake-up and not per byte; further gains must
come from fewer writes. Scaled to 17,500 links, idling costs 0.13 to 0.25 cores. That is an extrapolation from two threads, and separate
processes will cost more. Memory is 27 KiB per end after traffic, well over the trial's 10 KiB at idle; the cause was not investigated.

## A wrong guess

The fairness test first asserted that a second link's frame directly follows the flooding link's one waiting frame. The channel hands
out permits in order, but the tasks then run in any order, so the bound is one channel capacity. The test now asserts that.

## Timings on a busy machine

`cargo run --release -p frostproof-transport --example link_cost -- 2500 20`, three runs on loopback on a 32-core AMD EPYC virtual
machine that was running other work. The figures cover both ends. An exchange is a 1 KiB frame and its echo.

| measure | result |
| --- | --- |
| CPU per exchange, one frame per write | 58 to 75 µs |
| CPU per exchange, ten frames per write | 7 to 12 µs |
| the same exchange on one plain blocking TCP connection | 18 to 47 µs |
| 2,500 idle links | 0.02 cores |
| resident memory per link, after that traffic | 55 KiB |
| establishing 2,500 links, one thread at each end | 0.8 to 1.0 s |

## Link version 2

Signers cannot upgrade together, and one of 0.1.0 closes a link on an unknown message or hello.

| how a node announces what it understands | verdict |
| --- | --- |
| A first message with feature bits | An old listener closes the link, the listener has sent before it arrives, and each state machine must track it. |
| A higher version in the hello | Both ends send their hello at once, and the old one rejects it. |
| ALPN in the TLS handshake | Chosen. An old peer ignores it in either direction, and it costs no round trip. |

The link table drops or rewrites later messages for an old peer. Fourteen signers of 0.1.0 signed 736 requests, 16 of them of about 1 MiB, and accused a cheater
under the new registry.

## Large messages

A message of 1 MiB delayed everything behind it, and 32 of them closed the link.

| option | verdict |
| --- | --- |
| A second connection | Doubles 27,500 links, and the pool belongs to one of them. |
| A multiplexer with a stream for each group | Each open stream may hold a partial frame of 8 MiB. |
| One large frame at a time, in pieces between the small ones | Chosen. A link holds one partial frame, as before. |

A small credit window would bound the bytes ahead of a small message, but 256 KiB over 80 ms is 3 MB/s. So the window is one whole frame and bounds only the
receiver's memory, while `TCP_NOTSENT_LOWAT` keeps the kernel's queue short. Queues inside the network are still TCP's to control. These options were compared by
reasoning; the tests check order and credit, not times.

## Payloads of 8 MiB

A signer of 0.1.0 rejects a manifest with a new field, and would then fail to start for all its groups. So a plain default for new groups was unsafe. Each public
share now says what its member supports, and the default is the least of those. A gateway also opens no case beyond the group's limit: a cheater and a coordinator
could otherwise make a bundle that old members cannot fetch, and they sign nothing until they have it.
