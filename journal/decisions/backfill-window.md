# One window for backfill

**Problem.** `backfill` had its weight and credit per group, so thousands of groups defeated it. In `bulk-wave` the live p99 rose 3.3 times. The target is 1.25 times, with 85% of the spare capacity for backfill.

**Result.** On one saturated machine the two limits are not met together. The window chooses a point on a curve, and the curve is set by processes that compete for the same cores.

All runs are single ones of `bulk-wave --signers 150 --groups 400 --rate 300 --duration-s 30` with releases of 200, on 12 CPUs of a machine that compilers shared. The control's p99 varied from 113 to 181 ms,
and the other roles changed between the rows, so small differences mean nothing.

| leader | backfill alone, /s | of the spare rate | live p99 before; during, ms |
| --- | --- | --- | --- |
| weights per group | 3,403 | 86% | 181; 605 |
| window, upper quartile, target of an eighth | 4,844 to 6,141 | 57 to 77% | 138; 149, and 124; 155, and 138; 186 |
| the same, target 1.6 times as high | 5,553 | 88% | 124; 180 |
| a fixed window of 2,048 | 7,103 | 93% | 125; 237 |
| with the signers' backfill at a low priority: upper quartile | 6,913 | 70% | 114; 151 |
| the same, target 1.5 times as high | 6,333 | 78% | 113; 157 |
| the same, a fixed window of 2,048 | 6,767 | 87% | 132; 215 |
| the same, median and mean baseline | 5,187; 4,841 | 72%; 93% | 137; 200, and 122; 187 |
| the same with 15 signers | 6,083 | 76% | 187; 284 |
| weights per group with 15 signers | 2,965 | 88% | 232; 513 |

The figure for the spare rate counts a live signature as one of backfill, although it costs several times as much. So even the fixed window stays below 100%.
4 or 16 batches per window in place of 8, and counting a release three times, made no difference beyond the noise.

## Decisions

| question | option | verdict |
| --- | --- | --- |
| The signal | Backfill's own latency | Coordinators and signers serve it last, so its queue says little about live requests. It only caps the window. |
| | Copies of backfill requests in the live class | They would keep the window small without any live traffic, and so cost the rate of a backfill alone. Not built. |
| | Live latency less the minimum of its group and coordinator | Chosen. |
| Whether there is live traffic | By results | Wrong: a long queue delays the results, and a new leader has none. Arrivals decide, which followers see too. |
| Groups' turns | 256 requests | With round trips of 20, 80 and 200 ms, the model gave 67% of the spare capacity. |
| | One batch | 76%, since the mix in flight stays even. |
| Pacing slower than the window | | In the model it helped mixed round trips (86%), but doubled the delay at 300 ms. Rejected. |

## The baseline, three times wrong

The model is `crates/gateway/tests/state_machine/backfill.rs`, in which signers serve one queue in arrival order.

1. The baseline first took every lower value. On 27 machines in three regions, whose latency wandered by 20 to 50 ms by itself, backfill made 2,500 to 5,000 a second beside live traffic and 43,000 alone.
   With such noise the model gave 61%. It gives 97% with a mean as the baseline, the median as the signal, both commits in the target, and no decrease for a single late interval.
2. A mean follows a lasting rise of the round trips too slowly: 41% in the model. A delay that the smallest window does not end now becomes the baseline at once.
3. When that cause passed, backfill took over its delay: 149 ms in the model. A run with 15 signers had a live median of 214 ms against 103, which would fit, but was not traced. The baseline now falls when the delay does, and a high one is tested by halving the window.

## Limits

- The median ignores noise, but also the tail that contention for cores adds: the live p99 rose 1.5 times with it, and 1.1 to 1.35 times with the upper quartile. A second limit on a high quantile, with its own baseline, was not tried.
- The periodic halving, and pacing by the measured signing time, were checked only in the model. Pacing by the least time had let the restored window add 60 ms.
- A backfill that starts before any live call gets the full window, so the first live requests of about a second see its queue.
- Growth by half overshoots once. In the model that adds about 60 ms for half a second.
- With less than one live call a second, only the classes protect live requests.

## Independent check

Backfill no longer rated its coordinator, so with a catalogue as the only traffic, one that dropped its requests was never demoted. Each of its batches held the ordered output of `sign --from` for a lease.
A coordinator is now demoted when it has answered nothing during a backfill request's lease while another has. Rating backfill's results was not built: they would dilute the rate of late live results.

| 200,000 lines, three coordinators, on a shared machine | seconds in all | seconds without output |
| --- | --- | --- |
| no fault | 3.6, 7.0 | 0, 1 |
| one drops all requests, before | 23.5, 29.6, 29.7 | 20, 24, 22 |
| after | 11.1, 11.2, 11.5, 11.5, 14.5, 21.6, 34.7 | 4, 3, 4, 4, 5, 4, 20 |

The last run was not traced. A demoted coordinator still gets requests while the others count as silent or failing, which the machine's load may have caused. One that drops only some requests is not demoted.

A later rule demotes both kinds: a coordinator leaves a request unanswered for a whole lease, and another then signs it. Shadow requests would pass at one that drops few, so each repetition suspends them for longer. That was tested only in the model.

## A second loop for the tail

Once the classes had [their own coordinators](what-backfill-delays.md), one pause replaced the three rules for the baseline.

| signal | result |
| --- | --- |
| The ninth decile of an interval, with a target of a sixth | An interval is a dozen requests of one instant. After a region's loss the baseline was 32 ms and the noise about 100, so the window stayed near 300 for 30 s: 400 signatures a second. |
| **The median, and a slower loop on the p99 of 500 requests that lowers its target** | Chosen. On 27 machines, 25,400 a second with a traced live p99 of 375 against 319, and 15,800 during the loss. |

A new leader's minima are still falling, so its first baseline is too low, and the window then hovers far below the capacity: 70% in the model. A baseline therefore lasts only twice as long as it has been stable.
Pacing by backfill's own latency hid the forming queue, and overshot by 60 ms in the model.

**On one machine the target is still missed.** With 150 signers on 12 CPUs beside compilers, the p99 rose 1.71, 1.61 and 1.36 times, with 75, 61 and 74% of the spare rate. A fourth run had a stall of 4 s, which was not traced. The earlier code gave 1.18 times and 69% in one run, whose control was high.
Half of the tail was in the commits, on a disk that all gateways shared with the builds. The slower loop needs 10 to 20 s at 300 requests a second, which is much of such a run, and a new leader has no history for it until several pauses have passed.
