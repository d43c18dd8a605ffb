# Stalls: extra attempts, slow exclusions and waits of 1.2 s

**Problem.** The wave took 1.7 attempts for a signature, its slowest exclusion 3.9 s in half of the runs, and its longest wait 1.2 s. Traces showed a paused member in each.

## The wait of 1.2 s

A request met a cheater while its other set still waited for a paused member. The case opened before the retry was due, and its hold allowed no attempt, although P4 gives the observer two.
The case now inherits the observer's count. In the same small wave the longest wait fell from 1,182 to 353 ms.

## Slow exclusions

The leader waits up to 4 s for each member of the proof's round. The exclusion of 3.9 s had a member that had been paused for 711 ms when it was selected, and the cheater was in no other attempt.

| option | verdict |
| --- | --- |
| Check a stalled round only after its retry | Built first. It delayed the conviction of a cheater that sends one invalid share, from under 200 to 313 ms. |
| Check it at once, and hold its report while another attempt has the cheater and no late member | Chosen. |
| Select the cheater again for a better proof | Breaks P4. |
| Send another coordinator's case 100 ms after the first awaits objections, in place of 1 s after its start | Chosen. Two of nine exclusions below took 1.24 s for that. Not measured since. |
| Select fewer paused members | Below. |

With four of 15 members paused in the instant in which a fifth starts to cheat, the median exclusion fell from 4,190 to 220 ms. The slowest stays at 4.2 s: a group with one request has one proof, and its round has a paused member.

## Sharing stalls

Each coordinator found each pause by losing an attempt to it. The leader now relays the first timeout as a hint. In `wave_model.rs`, as means of three seeds:

| price of an extra set | without hints: attempts; % over 140 ms | with hints |
| --- | --- | --- |
| 0.3 ms (kept) | 1.70; 0.29 | 1.54; 0.32 |
| 0.6 ms | 1.50; 0.45 | 1.26; 0.58 |
| no extra sets | 1.04; 1.73 | 1.03; 1.01 |

We had expected the last cell to halve. Each pause still costs the first coordinator an attempt. A higher price was rejected, since the slow requests already fill the p99's 1%.
Adding 16 times the expected stall delay to a member's cost gave 1.48 and 0.36, which is on the same curve.

In `zone-loss-wave` at full size, one run each on a shared machine, first attempts with a paused member fell from 1,206 to 454, attempts from 1.77 to 1.54, and the slowest exclusion from 3,867 to 717 ms.

Sending an extra set to near members only when it is needed would save about half of its shares. It was not built: the distant members' shares of each unused set would need a check, about 500 a second.
