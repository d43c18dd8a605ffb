# What the fixes after 0.4.0 cost a release wave

**Problem.** Several fixes add work to each request: an expiry in its command, a second parse of an in-toto statement, a `statx` for each message of a signer, and up to 100 signed checkpoints a second.

**Method.** `measure-targets.py wave --round 0 --seed 41`, with the release profile, on one quiet machine of 32 CPUs (AMD EPYC). `64e988fc` and `7dbbf753` ran alternately, three times each. No run broke a promise.

| figure | 0.4.0 | with the fixes |
| --- | --- | --- |
| wait, p50 (ms) | 91.1, 89.3, 90.8 | 90.2, 90.0, 93.0 |
| p99 | 155, 107, 119 | 112, 112, 130 |
| p99.9 | 209, 178, 184 | 180, 180, 194 |
| slowest release | 485, 256, 301 | 278, 292, 307 |
| CPU time per signature | 16.1, 14.4, 15.7 | 15.2, 15.0, 16.1 |
| seconds for which the CPUs waited for the host | 57, 1, 14 | 2, 1, 98 |

Each median lies within the other's range. The runs follow the host's interference more than the commit. In the three runs with almost none, the fixes cost 5 ms at p99 and 4 to 6% of CPU time, but only one of those is of 0.4.0.

**Not measured:** each fix by itself, backfill, large payloads, backups and the idle cluster.
