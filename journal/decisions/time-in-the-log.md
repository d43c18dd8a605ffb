# Time is in the log

**Problem.** Release 0.3.0 took retention and token lifetimes from a majority of the gateways' wall clocks, and fell back on a file of local running time. That needed 1,200 lines in async code that
the simulator could not run, five log commands, and a fix after each independent check. It still deleted a request early after a suspension, accepted an expired token for a second, and answered 503 when
the clocks were undecided. Deadlines used the leader's clock alone. And the leader's own `retention_days` applied to all, so one file with a short value deleted a cancellation, and a rerun signed the release.

**Decision.** The leader commits `Tick { expected_running_ms, elapsed_ms }` each second. It measures `elapsed_ms` on its monotonic clock, from the moment at which it saw the expected value. The tick applies only if that
value is current, and counts for at most 10 s. So the intervals of applied ticks never overlap, whoever proposed them and however late. The price is that the running time loses one commit latency each second, and all downtime.
[An earlier entry](../bugs/retention-and-wrong-clocks.md) rejected this because an idle cluster writes to its log forever. That is one small entry a second.

## The rules, and what fails without each

A small model first showed that adding ticks without the comparison, taking a maximum, and marking with the value before the tick all delete early. The simulator now checks each commit against the true time. Each row
is one rule weakened in the product, over seeds 0 to 999. The product itself fails none.

| weakened rule | failed seeds | first verdict |
| --- | --- | --- |
| A tick applies whatever it expected | 215 | The running time is 64.001 s at 63.95 s. |
| A tick is measured on the wall clock | 45 | The running time is 71 s at 64.5 s. |
| Requests are marked with the value before the tick | 80 | Deleted at the age of 2.87 s, with a period of 3 s. |
| A token's lifetime starts before the tick | 58 | A token ends 0.7 s early. |
| A token ends only by the wall clock | 106 | It has not expired after 240 s. |
| A deadline is an absolute time of the accepting gateway | 3 | Refused before its deadline. |
| A deletion ignores a later change of the policy | 18 | Deleted although the period is "forever". |
| The shortest setting applies | 74 | Deleted at 3.3 s, with a period of 7 s. |
| No tombstone | 75 | A refused request is unknown. |

## Marks

A request needs two running times, of its acceptance and of its outcome. Storing them with each request would add writes to the signing path. Instead a tick stores one mark, with the number of accepted requests and
the first pending sequence, if either has changed. Old marks are thinned until their distance is 1% of their age, which leaves under 1,000 after 400 days of hourly marks. A thinned mark only makes a deadline or a deletion later.
The first pending sequence must not be read from the working set, which is the state before the batch: replicas cut their batches at different entries, and would store different marks (`state_does_not_depend_on_the_batches`).

## The period

| option | why not |
| --- | --- |
| Only an admin's command | Each cluster with `retention_days` would stop deleting at the upgrade. |
| Read the settings once, at the upgrade | An operator who later raises `retention_days` in every file, as the manual of 0.3.0 says, would lose requests at the old period. |
| The settings in the followers' reports | A leader of 0.3.0 rejects a longer report, and a gateway that is down has none. |

So each gateway commits its own setting, and the period is the longest of the listed gateways' until an admin sets one. The policy is one record with a revision. That makes a repeated command harmless, and lets a
deletion name the revision that allowed it. The unit is seconds, so that tests on processes can see a deletion: no wall clock can cause one now.

## Tombstones

The minimum is the id, the statement hash, the code and the time, about 70 bytes. But a look-up needs the group to check the token's scope, and the clients of 0.3.0 expect the other fields of a request.
So a tombstone keeps the whole header, about 300 bytes, and drops the statement and the detail. The id's entry stays in its table, so the filter of ids still answers a new submission without a read.

## The rate of deletion

Release 0.3.0 deleted 1,000 requests a second. Thinned marks expire 1% of the period at once, which is hours of traffic, so deletion runs at its full rate for long stretches, and each other commit waits for the step before it.

`cargo run -p frostproof-store --example prune_rate DIRECTORY 600000 BATCH_SIZE`, at optimization level 1 with debug assertions, on four cores of an AMD EPYC with a load average of 30 to 60:

| requests in a step | requests/s | median step | p99 |
| --- | --- | --- | --- |
| 1,000 | 55,700 | 16.9 ms | 32 ms |
| 256 | 53,800 and 54,100 | 4.3 ms | 9 to 11 ms |
| 128 | 44,600, 48,900 and 51,800 | 2.2 to 2.8 ms | 7 to 8 ms |

My first guess was 5 µs a request, and a step of 256 every 4 ms. At the measured 18 µs that would saturate the apply thread. The leader now proposes 128 every 3 ms, which is 42,000 a second, with at most 12 steps in flight.
Three gateways of that build, sharing the four cores, deleted 377,000 signed requests at 33,700 a second, in one run. The effect on the signing latency is not measured.

## The upgrade

- Below command version 4 there are no ticks, so an upgraded leader deletes nothing and refuses nothing for its deadline.
- A leader of 0.3.0 trusts the time of a plain `Finish`. An upgraded gateway has only its own clock, so at version 3 it proposes `FinishWithUnconfirmedTime`. This is the one old proposer that stays.
- The first leader at version 4 imports its own `log/running-time`. A leader with a new disk has none, which only delays deletion.
- An earlier token has no running time. Its full lifetime from the upgrade would let a slow clock revive a token that expired long ago, so it gets what it has left by that leader's clock.

**What remains.** A token that an operator key signs has an absolute time and no record in the log, so each gateway judges it by its own clock.

**Replaced tests.** The tests that moved wall clocks forward to cause a deletion now check the opposite, since no wall clock may cause one. The script for the original bug ends by setting all
clocks 60 days ahead and expecting a deletion, so that half no longer applies. `retention_follows_the_replicated_period_and_keeps_refusals` has both of its verdicts: a jump deletes nothing, and a finish time in the future stalls nothing.
