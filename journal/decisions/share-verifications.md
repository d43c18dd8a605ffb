# Share verifications per exclusion

## Problem

When cheaters appeared in half of all groups, exclusion took 4.1 s at p99, with about 50 share verifications each. The ceiling on
verifications must stay, so the cost of a case sets the rate of cases.

## Where they went

The rows are counted from the code, for 10 of 15.

| party | before | now | change |
| --- | --- | --- | --- |
| coordinator: find the culprit | 10 | 4 to 6 | bisection |
| coordinator and gateway: judge | 2 | 2 | |
| members: judge the case | 15 | 15 | |
| members: judge the bundle | 15 | 0 | A member keeps its conviction by proof hash, and verifies only the accusations. |

**Bisection pays only if a sum costs about as much as one share.** The existing sum check decompressed three points per member with the
portable code, so by estimate it would have saved a third of the time while halving the count. The sum now reuses the round's decoded
points in one multiscalar multiplication, and only a culprit's envelope signature is verified.

**Sending a case to fewer members** was rejected. Each must judge the proof once anyway, to accept the bundle, and P6 needs all their answers.

## Result

A new cheater in half of all groups at 900/s, on separate machines with 5 gateways, 6 coordinators and 2,500 signers, one run of 18 s:
136 exclusions, p50 120 ms and p99 164 ms. The busiest 10 s had 2,961 verifications, about 22 per exclusion, and the busiest second 1,785.
The wait had a p99 of 111 ms. The leader's limit was raised from 100 to 250 cases a second at the same time, so the two gains are not separated.
