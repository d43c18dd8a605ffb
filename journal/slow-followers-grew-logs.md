# One slow follower made a log grow without bound

**Found by** an independent model's check of the core.

| symptom | cause | fix |
| --- | --- | --- |
| With a follower behind a slow link, the leader's log passed 1.7 GiB. | openraft postpones a purge while a stream is below it, and that stream never ended. | The leader ends a stream whose next entry is to be purged. That follower then gets a snapshot. |
| A follower with a slow store grew its own log. | It accepted entries without a limit on those that it had not applied. | It rejects commands while its committed backlog would exceed `max_log_bytes`. |
| That follower's memory reached 1.9 GiB. | Both the log reader and the applier collected the whole backlog. | Both work in batches. |

Uncommitted entries count towards neither limit, since their commit may need that follower.

**Tests.** `leader_purges_its_log_beside_a_slow_follower` and `follower_with_a_stuck_state_machine_keeps_its_log_bounded`. The memory was measured only on real processes.
