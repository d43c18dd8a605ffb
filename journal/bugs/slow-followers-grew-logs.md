# One slow follower made a log grow without bound

**Found by** an independent model's check of the core.

| symptom | cause | fix |
| --- | --- | --- |
| With a follower behind a slow link, the leader's log passed 1.7 GiB. | openraft postpones a purge while a stream is below it, and that stream never ended. | The leader ends a stream whose next entry is to be purged. That follower then gets a snapshot. |
| A follower with a slow store grew its own log, and its memory reached 1.9 GiB. | It accepted entries without a limit on those that it had not applied. | It rejects commands while 128 MiB of committed entries are not applied. |

Uncommitted entries count towards neither limit, since their commit may need that follower. A first attempt allowed a backlog of `max_log_bytes` and read it
in batches. Memory still reached 1.3 GiB, because openraft collects the batches before it applies any.

**Tests.** `leader_purges_its_log_beside_a_slow_follower` and `follower_with_a_stuck_state_machine_keeps_its_log_bounded`. The memory was measured only on real processes.
