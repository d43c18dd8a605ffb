# A restarted coordinator lacked signers for 8 s (K11)

**Found by** the review of the [extended backoff](../decisions/zone-return.md#reconnections-after-a-restart), as its known cost.

**Symptom.** While three other coordinators kept the signers busy, one that had been down for a few seconds got its last signer up to 8 s after its start. It was unready meanwhile, and no reserve for the next failure.

**Cause.** A signer with three coordinators multiplied its backoff by up to four, to spread the handshakes. That applied to the longest backoff too.

**Fix.** The extension ends at the longest backoff of 2 s. It still spreads the first redials, which a quick restart meets.

**Cost.** The full topology on one machine of 32 cores at 900 requests/s, with a zone killed twice for 4 s in each run. One program with a temporary switch; each cell is one return, over 6,250 requests.

| longest delay | longest latency of the return, ms | requests over 120 ms |
| --- | --- | --- |
| 8 s | 114, 114 | 0, 0 |
| 2 s | 141, 114 | 23, 0 |

When the extension was chosen, the same return took 438 and 1,138 ms without it, on 24 CPUs of a noisy host.

**Test.** `busy_links_delay_no_reconnection_beyond_the_longest_backoff`, which was the expected failure. Its limit is now 2 s and not 4.
