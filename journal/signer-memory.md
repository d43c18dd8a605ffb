# A signer's memory during a backfill

**Problem.** A signer may take 32 MB, of which 10.5 are its code. During a backfill it took 56 to 140 MB, where 0.3.0 took 13.

| cause | size |
| --- | --- |
| P6's window of 49,152 headers | 6.6 MB for each coordinator |
| rounds that wait: each coordinator sent what its pool allowed | 2 KB each, up to 3,072 for each coordinator |
| a heap for each worker, which keeps its own peak | about 5 MB each, with as many workers as cores |

## The header window

A header's hash and signature are 96 random bytes, so no encoding makes the window small.

| option | verdict |
| --- | --- |
| One limit for all coordinators | It shortens the window. |
| Read the header file | Its regions expire by the wall clock, while the window keeps what a leader may lack. The rule of expiry would exist twice. |
| Map a file, and drop its pages | A hung disk would stop the state machine, and a full one kill it. |
| **Blocks of 1,024 headers in an unnamed file, and 16 bytes of fingerprints for each** | Chosen. The window's rules are unchanged, but that it expires a block at a time. |

A full window now takes 1.2 MB. The fingerprints of the round id and of the header are 64-bit SipHash values under a random key, so a lookup decides between new, repeated and conflicting without a read.
A job reads a block only for a resend or for the proof of a conflict. Until then the coordinator's rounds are declined and the case gets no answer, so the leader sends it again after a second. If the read fails,
the second header goes to the leader, which was sent the first. If a write fails, the block stays in memory. A restart still reads the header file, and holds its whole window until it has a leader.

## Rounds that wait

A coordinator now keeps at most 256 rounds of backfill, plus 1.5 times the replies of a round trip, in flight to one signer. The first version used the link's minimum round trip. In the model, a path that
grew from 1 to 140 ms then kept its small window, and a backfill took 2.05 s in place of 1.78. It now uses the recent latency of pings and single requests.
