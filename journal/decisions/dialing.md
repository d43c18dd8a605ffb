# Dialing without name servers

## Problem

One timeout covered a dial's lookup, each of its addresses in turn, and TLS. The lookup ran on tokio's blocking threads.

| fault | effect |
| --- | --- |
| The first name server is down, so a lookup takes 5 s. | A restarted gateway never rejoined, since its timeout is 4.4 s. |
| An address before the working one drops packets. | The same. |
| All name servers are silent while two gateways are down. | Lookups took the coordinator's signing threads, for waits of 23 s, and SIGTERM took up to 52 s. |
| All coordinators restart. | Each signer waited out a backoff of up to 2 s. |

## Decisions

| question | option | verdict |
| --- | --- | --- |
| Who resolves? | An asynchronous DNS library | Rejected. It ignores `nsswitch.conf`, and would grow the signer's program. |
| | **`getaddrinfo` on a detached thread, at most one for each name and dialer** | Chosen. |
| Where is the race? | In the TCP connector | The smallest change, but a stale address that accepts connections would win every time. |
| | **In the dialer, up to the listener's authentication** | Chosen. It also replaces the separate search through an edition's other addresses. |
| How long is an address kept? | In memory | A node that crashes during the outage then stays out. |
| | **In one file for each peer, without fsync** | Chosen. The key is pinned, so a wrong or lost file costs only time. |
| How does a signer learn that its coordinators are back? | A gateway tells it | Not built. It needs a message, and does not cover the gateways' own return. |
| | **It dials every 125 to 250 ms while it has none** | Chosen, only while the dials fail before TLS. A refusal after TLS costs the listener a handshake, and keeps the long backoff. |

Two faults of the first design were found by reasoning, and have tests.

- **Racing whole handshakes can end both.** Above a round trip of 250 ms, the loser's hello is sent before the winner's is answered. The listener replaces the first link with the second, which the dialer then drops. So one attempt at a time sends its hello.
- **Hurrying only until the first link splits the members.** Each signer reaches another coordinator first, so none has a threshold for a further 2 s. The short backoff therefore lasts for 2 s beyond the first link.

## HAProxy

Its own resolver follows a name, but reads neither `/etc/hosts` nor the search domains, and disables a server whose name has failed for a hold time of at most 24 days.
A short hold would turn an outage of DNS into one of the proxy. With the long one, a name from `/etc/hosts` would fail 24 days after the start, so the last backend keeps the addresses of the start as backups.
With a mock name server, the proxy picked up a name that appeared, followed one that moved, served through 40 s without DNS, and served a name from `/etc/hosts` after a hold of 1 s.

## Results

With real processes of a development build:

| fault | before | after |
| --- | --- | --- |
| First name server down: a restarted signer and gateway are ready after | never, for the gateway | 0.1 and 0.6 s |
| All name servers silent: SIGTERM | up to 52 s | 0.1 s |

With all name servers silent and two of five gateways dead, releases of 100 files were signed for 90 s. In three runs none took over 5 s. In two others, which shared four CPUs with other tests,
one or two releases took 7 to 9 s. That was not traced.
