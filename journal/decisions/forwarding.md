# Forwarding in place of moving the leader

**Problem.** A leader that lacked a coordinator or a member handed over to a follower that had it. A handover pauses every group, so a series of them backed off for up to 32 s, and a stalled group waited as long.
Under a partial partition no gateway may reach everyone, and the leadership then circled ([handovers-for-an-undecided-case.md](../bugs/handovers-for-an-undecided-case.md)). Each handover also restarted a large report
([report-copies-fill-a-slow-link.md](../bugs/report-copies-fill-a-slow-link.md)). It would now fight the placement of the leader too.

## Options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| What is forwarded | The bytes of a TLS connection | Peers dial, so each would need a new dialer. Those of 0.3.0 have none. |
| | Messages, with the follower announcing the leader's term on its own link | Chosen. A peer already follows the link with the highest term, so it needs no change. |
| When | Only for a stalled group or an overdue case, as the handovers were | That matching of stalls to members, and their ages, was most of the old code. A route costs other groups nothing, so it needs no such cause. |
| | For any peer that only a follower reaches | Chosen. |
| Which link | The one that the follower dials | A firewall that blocks the leader's `address` for peers blocks it for followers too. |
| | The one that the leader dials | Chosen. The peer has just shown that this listener works. |
| Cases and bundles | The leader sends the bytes | A ban of 8 MB would cross that link once for each signer, with no flow control to the slow ones. |
| | The leader names them | Chosen. The follower reads its own store after a read barrier. |
| The way back | Ping the old link | A coordinator of 0.3.0 answers no ping, and a late announcement on the old link would override the route's. |
| | Close the old link, and take any new one | Chosen. A handshake proves both directions. |

## What we missed at first

- A signer broke a tie of terms by the gateways' keys, so it could stay with a dead link. It now takes the later announcement. One of 0.3.0 waits for that link's timeout in half of the cases.
- A follower of 0.3.0 cannot forward, and P2 has to hold during an upgrade. One rule for a transfer remains, with two fixed timeouts and no matching of groups. It also covers gateways that cannot reach each other's `address`.
- The leader does not know a forwarded signer's release, so no exclusion counts it as a bystander.

## Checks

The simulator's lasting partitions now cut the links between gateways too. 400 seeds passed, with 615 routes and 48 transfers. The partition tests on real processes are unchanged.
A large report on a slow uplink was tested only in the state machine, not behind a rate-limited proxy.
