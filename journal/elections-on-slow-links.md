# Links of over 700 ms cause elections, and none opens above 1 s

**Found by** an independent model's check of [slow links](slow-links-between-gateways.md), with the delay below TCP. Both are open, with no test yet.

**Symptom.** With BBR, 16 to 32 of 100 submissions got 503 at a round trip of 800 ms, 11 at 700 ms, and none at 550 ms. With Reno none did at 800 ms. At 1,040 ms a restarted follower never rejoined.

**Cause.** The failure timeout is capped at `max_failure_timeout`, 500 ms, so a stall of one round trip counts as a dead peer. That BBR's probing causes the stall is an inference.
TCP, TLS and the hello take three round trips, and `handshake_timeout` is 3 s. The tests raise the latency only of links that exist.
