# Links below version 3 are refused

**Problem.** Running beside 0.1.0 and 0.2.0 took downgraded messages, assumed reports and policy declines that no member had confirmed. Each had its own known issue, and one let a coordinator get a request refused with old declines.

**Decision.** Only the previous release runs beside this one. Both ends still offer `frostproof/2`, so that TLS completes and the refusal can name the peer's authenticated key. It comes before the hello, so the old peer never reports a link.

An operator must find the old signers first, which belong to other organizations, and 0.3.0 shows no peer's version.

| option | verdict |
| --- | --- |
| Capture the ALPN lists with a packet sniffer | It gives addresses, not names. |
| Upgrade one gateway and read its log | A single gateway raises the command version at once, and cannot go back. |
| A command that listens in a stopped node's place | New code for one upgrade. |
| Run one coordinator with the new program | Chosen. Every signer dials it, and it can go back. The listener's warnings were limited to one in 5 s, so this refusal now has one for each key. |

On a cluster of 0.3.0 with two signers of 0.1.0, the changelog's command listed exactly those two after 10 s. Requests were signed meanwhile, and by that coordinator alone after it had gone back to 0.3.0.
