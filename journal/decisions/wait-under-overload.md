# The wait of an admitted request under overload

Problem: on separate machines, 21,000 requests/s by Zipf's law were offered to a cluster that signs 8,800. Admitted requests waited 16 s and more, although
the whole queue is under 4 s of work. [overload.md](overload.md#beyond-the-scenario) had seen such waits, and kept equal turns.

## Where the time went

A smaller cluster shows it: 4,000 groups, 150 signers and 6 coordinators on 6 CPUs, 3 gateways on 6 others, and 9,000 requests/s for 15 s. It signs about 3,150 a second, so
its queue of 28,000 is 9 s of work. The client's record, by the group's rank, one run each. Times are in seconds.

| rank | 0.4.0: wait p50; max | 429 | now: wait p50; max | 429 |
| --- | --- | --- | --- | --- |
| 1 | 20.9; 22.0 | 86% | 5.1; 12.1 | 86% |
| 4 to 10 | 18.9; 21.1 | 86% | 5.5; 12.6 | 84% |
| 31 to 100 | 9.9; 18.6 | 27% | 8.2; 13.0 | 55% |
| 101 to 1,000 | 3.4; 13.7 | 19% | 7.4; 13.0 | 17% |
| 1,001 to 4,000 | 3.5; 9.7 | 15% | 6.9; 12.7 | 1.3% |
| all, p50; p90; p99 | 4.2; 16.8; 21.3 | 48% | 7.1; 10.9; 12.1 | 48% |

Both signed the same number, with 1.00 attempts each. With 0.4.0, the busiest groups' requests finished only once the load had ended, so a longer run has longer waits.

| guess | finding |
| --- | --- |
| Admission and service disagree | **The cause.** Admission lets a group have 187 requests in a full cluster, and thousands while it fills. Equal turns serve each backlogged group at the max-min fair rate, which at full size is 9 a second. So 187 take 21 s. |
| Credit | **A second limit.** A group may hold half of what is free, which under overload is nothing, or else 16 at each coordinator. So even with the turns, 3,000 requests would take 16 s. |
| Timeouts and repeated work | No: 1.002 attempts, and no hedge. |
| Waits before admission | Not with CPUs for the gateways: a 429 took 2 ms, and 33 ms at p99. When the gateways shared 8 CPUs with the signers, it took 1.2 s and 11 s. |

## Options

Only the chosen ones were built, and they were measured on a cluster only together.

| option | verdict |
| --- | --- |
| Admit by the group's age or rate | It reacts after a second, when the busiest group has 2,400 requests in. And a release of 10,000 must be admitted before anyone knows that an overload begins. |
| Oldest first | One group's 12,000 requests would precede every other group's, against P9. |
| Alternate turns by age and by rotation | A light group's turn of one request would buy an old backlog a turn of 16, so light groups would get a seventeenth. |
| **Alternate by the number of requests** | Chosen. No request waits for more than twice the queue, and each group keeps half of its equal share. |
| Credit in proportion to the backlog | The busiest group has a ninth of the queue, which gives it about what it had. |
| **Credit that results earn** | Chosen. A result within twice the median latency allows a turn more than the group has in flight, up to an eighth of the window. A slow or stalled group earns nothing. |
| **A slope in the admission limit** | Chosen. With service by age, admission decides the groups' rates. A flat limit rejected all groups alike once it was reached. Each pending request now lowers its group's limit by 21, so the loads are cut at one level. |

## Cost

While many groups overload the cluster together, a light group's request waits up to twice as long as before, and is rejected far less often. One busy group changes nothing, since its credit runs out before its turns do.
Releases still take equal turns, in an eighth of the window. With over 16,000 groups the slope had no room, until [the groups' own shares were capped](admission-beside-stalled-groups.md).

Tests: `backlog_under_overload_waits_at_most_twice_the_queue`, `old_backlogs_of_other_groups_leave_a_light_group_half_of_the_dispatches` and `overload_rejects_only_the_requests_of_groups_above_their_equal_rate`.
