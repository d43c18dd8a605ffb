# Streaming a catalogue

## Problem

A catalogue has up to 200 million statements. `sign_batch` held all of them, had one deadline for all, and kept at most 2,000 in flight, which allows 6,700 a second at a wait of 300 ms. The Python client sent one call at a time.

## Options

| option | why not, or why |
| --- | --- |
| Make the batch's loop own its requests, with a deadline for each and a bounded queue | It rewrites the retry rules of two clients, and keeps all encoding on one thread. Not built. |
| **Cut the input into blocks, and run each as an ordinary batch** | Chosen. The retry rules stay in one place, and blocks run on separate threads. |
| Print results in the order of completion | No slow request holds up another, but resuming then needs a set of finished lines in place of one number. Not built. |

Results keep the input's order. 16 blocks of 1,000 run at a time, and finished ones wait behind a slow one in a larger buffer. A group that cannot sign would still fill that buffer and stop the run for the whole timeout, once for each
buffer of its lines. So a block whose unfinished groups all report `can_sign: false` ends early, but only while it keeps input from being read. Its acknowledged requests stay pending, and a rerun collects them.

There is no checkpoint file. The idempotency keys follow from the lines, so a rerun is always right, and `--start-line` only saves its time.

## Figures

`scripts/measure/time-lists.py` on 12 CPUs of a busy Zen 5, shared with the cluster: 200 groups of 2-of-3, one run each. A replayed list shows the client's limit, since the gateways only look its requests up.

| client | lines | new, lines/s | replayed, lines/s | client's CPU, µs a line | peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| command | 100 | 0.07 s in all | 0.03 s in all | | 45 |
| command | 100,000 | 11,700 | 88,700 | 41 to 49 | 133 |
| Python, each block verified on its thread | 100,000 | 4,200 | 5,400 | 242 to 269 | 175 |
| Python, verified on the caller's thread | 100,000 | 5,600 | 6,300 | 157 to 166 | 224 |

## What limits Python

We expected threads to verify in parallel, since libsodium runs without the interpreter's lock. They do not: a verification took 55 µs on one thread, 45 on two or four, and 72 on sixteen, at 130 µs of CPU. Passing the lock
costs as much as the verification saves. OpenSSL, through `cryptography`, took 120 µs on one thread and 41 on four.

Even without verification, a line holds the lock for 45 µs: 13 to build the request, 9 to encode it, 13 to parse the result and 10 for the envelope. So no design within one interpreter reaches 20,000 a second with room to spare.
Worker processes inside a library need the caller's cooperation, and a caller can start them itself. The manual says so.

## Independent check

Two commands signed one list of 420,000 lines with repetitions, beside live calls, while the leader was killed, paused and cut off from its peers, and all gateways were killed twice. Their outputs were equal and in order.
A token was revoked while 90,000 items were submitted or waited for admission. Exactly the 29,601 acknowledged ones were stored, none of them after the revocation.

**A stalled group.** With every hundredth line in a group that could not sign, 40,000 lines took 47 s, and 20,000 without such lines 1 to 3 s. Each block held its permit for 11 s before it ended, so 16 blocks allowed under 1,500 lines a second.
Ending a block sooner is not enough: its other results arrive only with the end of their call's long poll. So the lines of a group that is known to be stalled now get calls of their own, for which the block keeps no permit.

Between three regions a block takes most of a second, so 32 blocks now run at a time.
