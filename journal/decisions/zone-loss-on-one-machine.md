# Zone loss on one machine

## How the lab injects link faults

| option | verdict |
| --- | --- |
| The tests' proxy on every link | 27,000 links need 55,000 descriptors, against a limit of 20,000, and each node needs its own manifest. It stays for the tests, which need half-open links at once. |
| Network namespaces and packet filters | They need privileges, and the kernel may lack `netem`. |
| **A relay in the dialing process, with timed rules in a file** | Chosen. Only clients need a proxy. It models no congestion control, and its loss is milder than the real one: with 5% on the leader, 0.1.0 had a p99 of 116 ms here and 302 to 656 ms on separate machines. |

The baseline below is `61f9eda` plus these faults, with its own load generator. Runs alternated. The signers' data is on a RAM disk, and times are in ms.

## The waves

`ef5a790` on 32 Zen 5 CPUs, seeds 21 to 23. The history checker passed in every run.

| scenario | build | p99 | p99.9 | control p99 | attempts | cores |
| --- | --- | --- | --- | --- | --- | --- |
| `zone-loss-wave` | new | 172, 185, 145 | 313, 368, 309 | 113, 119, 103 | 2.4 | 17 to 18 |
| | 0.1.0 | 627, 609, 569 | 1266, 1268, 1248 | 106, 103, 103 | 1.4 | 13 to 15 |
| | new with `extra_sets = "never"`, one run | 182 | 281 | 179 | 1.04 | 13 |
| `wave`, 30 s | new | 150, 126, 123 | 263, 264, 232 | | 2.4 | 14 to 16 |
| | 0.1.0 | 108, 104, 105 | 202, 227, 210 | | 1.3 | 12 |
| `wave`, 60 s, seed 24 | new | 104 | 219 | | 2.3 | 15 |

The p99 of the worst second at each event of the zone-loss wave:

| event | seeds 21, 22, 23 |
| --- | --- |
| a coordinator is killed | 197, 198, 182 |
| the zone is lost | 232, 236, 233 |
| a coordinator equivocates | 284, 250, 250 |
| the zone returns | 485, 428, 353 |

The wrong guess was that the loss would be the hard part. The return costs twice as much here, and little on separate machines. Held bytes and reconnections of
10,000 links then meet one set of CPUs; [zone-return.md](zone-return.md) has the profile. It remains without covering sets (369 ms). Hedges were 53 to 64 of about 54,000 calls.

Covering sets are worse than 0.1.0's prediction in the wave, and better than none. An untried design is to cover only the members that the prediction doubts, until unpredicted stalls appear.

## One node

`failover`, the same build and machine. Longest added wait for the load generator:

| node | killed | paused | cut off | 0.1.0: killed | paused | cut off |
| --- | --- | --- | --- | --- | --- | --- |
| leader | 109, 92, 114 | 88, 161, 147 | 88, 81, 89 | 325, 252, 247 | 1256, 1231, 1241 | 1248, 1243, 1243 |
| follower | 80, 35, 45 | 9, 10, 13 | 20, 7, 10 | 102, 110, 89 | 1244, 1248, 1251 | 1251, 1227, 1239 |
| coordinator | 138, 145, 143 | 141, 144, 145 | 135, 148, 132 | 246, 214, 178 | 279, 299, 261 | 262, 390, 291 |

The worst fault cost the Python client 108, 172 and 157 ms, and `frostproof sign` 130, **3,186** and 139 ms; with 0.1.0 the command had 3,322, 880 and 3,184 ms.
A client that started during an election knew no round trip, so it had no silence deadline and waited for the response timeout. A test reproduces that with 3,090 ms,
and both clients now fall back to 60 ms. `failover` was not run again after that fix.

## A zone

`zone-failover` on 32 Zen 3 CPUs, except the first row, whose processor was not recorded:

| build | cut off | paused | killed | control p99 |
| --- | --- | --- | --- | --- |
| `be6f415`, before returning coordinators got only copies and pool fills were spread | 550 | 341 | 1702 | 992 |
| `80ba604` | 318, 327, 264 | 197, 224, 191 | 246, 216, 196 | 103, 108, 113 |
| 0.1.0, alternating with it | 1401, 1396, 1382 | 1376, 1424, 1385 | 800, 672, 697 | 95, 95, 94 |
| with the client fix, beside `time-clients.py`, on a busier host, not alternating | 610, 705, 493 | 427, 286, 303 | 683, 1030, 1378 | 300, 302, 204 |
| `frostproof sign` in those runs | 717, 747, 498 | 491, 222, 211 | 641, 792, 1274 | |
| the Python client in those runs | 1243, 950, 625 | 786, 335, 285 | 1129, 772, 1188 | |

Both misses of `80ba604` are at the return. The last series has no baseline, so it cannot separate the host from the code.

On the quiet Zen 5 machine, with the nodes of `ef5a790`, the fixed clients (the command as a development build), seeds 21 to 23 and no baseline:

| client | cut off | paused | killed |
| --- | --- | --- | --- |
| load generator | 160, 139, 177 | 164, 175, 193 | 187, 167, 305 |
| `frostproof sign` | 77, 90, 88 | 113, 78, 155 | 133, 119, 334 |
| Python | 101, 90, 160 | 76, 103, 165 | 88, 125, 310 |

## A slow machine

`slow-machine` at `ef5a790` on Zen 3, seeds 11 to 13, with a control p99 of 97, 102 and 96 ms. 31 of 33 faults had a p99 of 95 to 106 ms. The leader's slow disk had 344 ms once,
and a follower's packet loss 211 ms once. See [failure-detection.md](failure-detection.md). 0.1.0 missed six of eleven faults in each run, with up to 591 ms.
