# Failures that appear only at scale

Each scenario is `frostproof-lab run NAME`: 4,000 groups, 2,500 signers and 900 requests/s on 32 Zen 3 vCPUs. The history checker
passed in every run, and none needed a fix. Seed 1 ran at e0048fe, and seeds 2 and 3 at 696bbac.

## Ten minutes of adversaries and faults

`soak` injected 17 gateway faults, 27 coordinator faults and 5,334 signer faults, with 19 rules of behavior. All 550,912 requests were
signed. The checker saw 8,521,287 envelopes, 27 exclusions and one ban.

The p50 was 92 ms, the p99 709 ms and the longest wait 3.5 s. The longest waits, 1.5 to 3.5 s, began with the four pauses of a gateway,
which is more than T6 allows for a lost leader alone. Coordinator faults fell within seconds of three of them, and the cause was not isolated.

## An equivocation flood

In `equivocation-flood` a coordinator replayed 3,691 groups' requests at once. It had equivocated in 52 groups when it was banned,
97 ms after the first. One proof of 305 bytes was stored, and no case was opened. The ban is so fast that most of the flood never runs.

## Paused members

In `paused-members` a tenth of the signers were paused at any moment. No case was opened. All 4,236 affected pairs of coordinator and
signer regained their rank: half within 0.8 s, and the last after 12 s.

The background check queue dropped 3,954 stalled rounds. That is the ceiling on share checks at work, and its price: a cheater that
hides in such a round is not seen in it.

## The cost of blame

| scenario | measure | seeds 1, 2, 3 | limit |
| --- | --- | --- | --- |
| `hub-cheater` | share verifications/s over 10 s | 88, 68, 264 | 1,000 |
| | bytes per exclusion beyond the message | 2,421 each | 8,192 |
| | exclusions | 17, 14, 51 | |
| `hub-forger` | share verifications/s over 10 s | 91, 70, 99 | 1,000 |
| | bytes stored | 0 each | 0 |
| `mixed-cheaters` | share verifications in the worst second | 6,481, 6,337, 6,425 | 9,999 |
| | exclusions | 476, 403, 465 | |
| | p99 from invalid share to exclusion | 2.4, 1.8, 2.5 s | |
| `false-accusers` | share verifications in the worst second | 262, 263, 262 | 9,999 |
| | bytes stored | 0 each | 0 |

Some runs of seeds 2 and 3 overlapped the idle end of another run, which the counts tolerate.

The hub cheater is excluded from few of its 2,000 groups, as designed: after the first proof it is the last choice everywhere.

With 12% of the signers sending bad shares, some groups keep fewer than ten honest members. In `mixed-cheaters`, 250, 56 and 4 requests
were refused, and 71, 0 and 5 stayed pending. A pending one has members that are faulty without proof, so it cannot be refused before its
deadline. It costs about four fallback attempts a second meanwhile, and the scenario waits three minutes for it.

## 40,000 groups

`many-groups` ran once, on the code of 696bbac with `doubt_threshold_ms` still 2000. It signed all 53,876 requests with a p50 of 89.4 ms and a p99
of 97.7 ms, which misses T13 by 2.7 ms. Start-up took 41 s in place of 8 s. A coordinator used 583 MB in place of about 125 MB, and a gateway 467 MB.

## The soak with the dispatch window

One run at 4729519, seed 7: 551,491 requests signed, none missing, and P1 to P8 hold. The p99 was 1.4 s and the longest wait 5.9 s. Every second with a
p99 above 1.5 s was at a gateway fault in the first 265 s. Compilers used 4.4 cores on average during the run, so it does not tell whether a quiet machine has such waits.
