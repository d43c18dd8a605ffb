# The timeline of a release, and the slowest single requests

Temporary spans around each commit, fsync, apply and job of the gateways, joined with the lab's records. Unless noted, the machine was a Zen 5 that compilers shared, so read the order of events, and not the tails.

## Which single requests are slow

`zone-loss-wave` for 40 s on the full topology. The p99 allows 1% of the requests to exceed 120 ms.

| cause | share of all requests | can the gateways change it |
| --- | --- | --- |
| a second attempt, after a paused, silent or cheating member | 0.46% | No: it is a second round trip. |
| the zone's loss, and a killed or banned coordinator | 0.3% | A little. |
| the zone's return | 0.3% here; 1.6% on a Zen 3, where it saturates the machine for a second | [In part](zone-return.md#the-former-leaders-links). |
| releases | 0.1% here; 30 to 120 requests for each on that Zen 3 | In part. |

So releases and the return together may delay only about 130 requests of a minute. The requests with "no known event" in [the earlier table](where-the-time-goes-with-batches.md) had met a paused member, which the script ignored.
A pause also holds a share that the signer has recorded, so half of them looked late on the way to the client.

Wrong guesses: sealing a segment and filling a log file take 70 and 40 ms on all gateways at once, but seldom delayed a commit. Applies and verifications that took 5 to 15 ms had run for under 3, and waited for a CPU.

## 500 packages

| ms after the call was scheduled | event |
| --- | --- |
| 4 to 7 | The body arrives, and is split. |
| 10 | All items are parsed and authorized. |
| 16 to 38 | The commits end. |
| 15 to 45 | The coordinators start the attempts. |
| 25 to 90 | The distant members sign, limited by the machine's CPUs. Their shares take 80 more. |
| 170 to 181 | The results are verified, committed and encoded. |
| 187 | The client has verified them. |

The gateways' own part is about 15 ms before the first attempt and 10 after the last share. The rest of their work overlaps the signing.

### Commitments

Four of six releases took 224 to 253 ms, and in each the last attempts started at 123 to 144 ms. A coordinator starts (128 - 16) x 15 / 10 = 168 packages from its pools, and then waits a round trip for the distant members' next commitments.
After a kill and a ban, each of two coordinators gets 250.

| option | verdict |
| --- | --- |
| Pools of 160 | Measured on the Zen 3: the last attempts still started at 108 to 116 ms. The formula asks for 183. |
| Wait for the near members' replacements, and spare the distant members' commitments | Not built. It reaches 224 packages, and near members are the last to finish on a busy machine. |
| 192 everywhere | With six coordinators it prolongs the first filling of the pools, which takes 3 cores of the test machine, and gains nothing. |
| **768 for all coordinators together, within 128 to 192 each** | Chosen. |

### The window in the log

A release put 1 MiB into the log at once, and single requests waited behind its transfer and apply. One build switched the window every second, with a release in each second beside 900 requests/s. It had five gateways on a RAM disk and groups of 3 of 4:

| the release's first window | single requests: p97, ms | p99 | the median release, ms |
| --- | --- | --- | --- |
| 1 MiB | 107 | 127 | 193 |
| **256 KiB** | 104 | 110 | 201 |
| 256 KiB, and it grows only while commits queue for under 2 ms, in place of 10 | 103 | 111 | 190 |
| 128 KiB, with the same rule | 101 | 107 | 193 |

Each row has 12 releases, which took 147 to 281 ms. The smaller window applies only while commits take under 10 ms, since each further commit would cost a distant gateway a round trip.

## 10,000 packages

The lab sends them as one call of 30 MB, and gets the envelopes back. With groups of 3 of 4, whose signers cost little, that took 1.4 s:

| ms | event |
| --- | --- |
| 0 to 75 | The client builds the body. |
| 75 to 205 | Upload and split. Half of it is the first use of fresh memory. |
| 205 to 1,150 | Signing, with about 1,050 packages in each round trip. A group may hold half of the releases' window. |
| 1,150 to 1,320 | The response is transferred and parsed. |
| to 1,400 | The client verifies. |

With 10 of 15 on 32 CPUs of the Zen 3, two releases took 2.8 and 3.7 s, of which 2.4 and 3.2 were signing. **The target of 1 s is missed,** first by the 100,000 shares' CPU time, so the window was left alone.
A streamed response would save 170 ms, but the memory budgets need its length in advance. The shipped client avoids both transfers: it sends 250 packages a call, and asks for no envelopes.

## With all changes, against 0.3.0

5588a367, which also has that day's changes to signers and coordinators, ran after 0.3.0 on 32 CPUs of a Zen 3: one pair of 60 s for each scenario, with at most 0.6% steal. A third pair had 30% steal,
and a p99 of 1,760 and 1,219 ms. There the gateways took 2.05 and 2.52 ms for each signature, since 0.3.0 merges more commits when it is starved.

| scenario | figure, ms | 0.3.0 | 5588a367 | limit |
| --- | --- | --- | --- | --- |
| `wave` | p50 | 92.0 | 88.5 | 88 |
| | p99 | 145 | 110 | 95 |
| | the median release; the slowest | 499; 921 | 222; 284 | 200 |
| | the gateways' CPU time per signature | 2.43 | 2.36 | |
| `zone-loss-wave` | p99 | 405 | 171 | 120 |
| | p99.9 | 688 | 258 | 330 |
| | the median release; the slowest | 643; 1,384 | 259; 517 | |
| | the gateways' CPU time per signature | 3.34 | 3.31 | |

**Both p99s are about where they were before these changes,** 110 and 153 to 177 on another Zen 3. The CPU time is back at that of 0.3.0, and about three times the roofline.

In the zone-loss wave, 1,183 requests exceeded 120 ms, where 536 may. About 620 of them came in the 0.75 s of the zone's return, which coincides with a release. The machine is then saturated:
the share phase, in which no gateway takes part, rises from 82 to 121 ms. In the wave, two thirds of the requests over 100 ms ran beside a release.

The releases that two coordinators signed took 207 and 216 ms. Fewer than a tenth of their attempts still started after 100 ms, which was not traced. The slowest release was the first, probably because the pools were still filling.

Next: profile the return on a quiet machine, and spread what it finds over a few seconds. The candidates are the two gateways' catch-up, which took about 1.6 s of CPU time, and the signers' work for what the returning coordinators had sent.
