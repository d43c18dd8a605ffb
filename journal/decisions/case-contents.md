# A case carries only the accused envelope

## Problem

In the starting design, the gateway sends a round's whole transcript to every member, each member checks all ten
shares, and the gateway trims transcripts to the accused envelope when cases queue up. That is two modes, and
the second runs only under attack, when it is least tested.

## Options

The costs are from the step times in `share-judge.md`. The first option was computed, not built.

| option | work of one observer | share verifications per case, 15 observers | envelope bytes |
| --- | --- | --- | --- |
| Whole transcript | 1.3 + 10 × 0.24 = 3.7 ms | 150 | 1,600 |
| One package and the accused envelope (chosen) | 1.5 ms | 15 | 160 |

T7 allows 1,000 share verifications a second while one cheater is excluded from 2,000 groups. Whole transcripts would
use that up at 7 cases a second, and single envelopes at 66.

## What is lost

With whole transcripts, observers could find a second cheater that the submitter did not name. But the submitter chooses which
envelopes to send, so a malicious one would omit that envelope anyway, and an honest one has already judged it. The gateway opens one
case for each invalid envelope that it receives, so a round with five cheaters yields five cases. Each repeats the
package, and each observer parses it again: 7.5 ms where one transcript would take 3.7 ms. That needs five colluders in one
signing set, and they can do it once.

A case is then exactly the proof of the bundle plus the round's header. Its id is the proof hash, which is what an
accusation signs, so an observer signs the hash of exactly what it verified.
