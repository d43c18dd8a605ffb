# The earlier fault scripts before release 0.5.0

**Problem.** 163 scripts outside this repository run the programs as separate processes, and guard the fixes for 0.2.0 and 0.3.0.
This release changes procedures that some of them follow, and a script that stops at such a step can hide a regression behind it.
[The same check](scripts-after-the-control-plane.md) preceded 0.4.0.

**Method.** All ran unchanged on `71d47f29`, seven at a time on 7 shared CPUs, at a load average of 55 to 110. Each that failed ran on 0.4.0 too.
Where a changed procedure was the cause, a copy took the new step, with the same timeouts, workload and verdict. Accepting the error as expected would have left the rest of that script unchecked.
The programs of this release were development builds, and those of 0.4.0 optimized ones, so the times do not compare the releases' speed.

| result | scripts |
| --- | --- |
| Pass unchanged | 154 |
| Stop at a changed procedure, and pass as a port | 8 |
| Fails without enough CPU time, also on 0.4.0 | 1 |
| Regressions | 0 |

Two of the 154 use a malicious member, which was compiled from the same commit. The script in which an empty gateway downloads snapshot after snapshot needs 25 GB of disk, and is not among the 163.

The ports and 151 of the 154 passed again on `7dbbf753`; the three longest were left out. On `fb0599e7`, 29 scripts on the clients and 33 on recovery, rollbacks and the audit log passed once more.

## The ports

Each original passes on 0.4.0. Each test in the last column existed already, and passes. The model that wrote the ports also matched them with the tests.

| what the script checks | new step | the port's result | test in this repository |
| --- | --- | --- | --- |
| A paused gateway of the old cluster resumes after a restore and its declaration as lost, and must not join. | `recover-token`, since [the accepted loss](accepted-loss.md) also revokes the token that the restore printed | It is not ready, and answers the revoked token with 503. The others sign. | `running_replica_*` |
| The same with a longer old log, after which that gateway rejoins empty. | The same | Every gateway has all 8 acknowledged requests. [Its check of readiness is intermittent.](#readiness-just-after-a-pause) | `restored_cluster_signs_beside_the_running_leader_of_the_old_one` |
| Signers return an exclusion to a cluster that is restored while the old leader hangs. | The same | The exclusion returns. | `returns_a_bundle_to_a_restored_leader_once_the_link_of_a_higher_term_ends` |
| The disk of a lost gateway starts under a new key. | The same. The script revoked a token after the declaration; now the declaration does, and the port asserts that. | The disk is refused. Every gateway has all 20 signatures, and answers that token with 401. | `lost_disk_is_refused_under_a_new_key` |
| A running gateway is removed by mistake, and listed again. | `--reinstate` | It runs on, and votes again. | `running_gateway_votes_again_after_its_removal_is_undone` |
| A member declines a group, which is retired and later reinstated. | The same | The manifest has no acceptance of that member, and the group does not sign. | `declined_group_stays_unenrolled_through_its_retirement_and_reinstatement` |
| A leader that lacks the edition that reinstates a group must not refuse its requests. | The same | No refusal in 8 races with the publication, nor in 4 partitions with 10 requests each. | `leader_that_has_not_loaded_the_committed_edition_refuses_nothing_by_its_own` |
| One signer uploads public shares through two gateways at once. | It signs [the deployment and the upload](setup-calls-name-their-deployment.md), and still sends no `If-Revision`. | All 15 signers keep both shares. | `concurrent_uploads_through_different_gateways_keep_every_share` |

Seven ports also pass with their trigger left out. That variant of the undone removal reaches no verdict, nor does it on 0.4.0: it stops the gateway, and an added gateway must run before the publication.

## Readiness just after a pause

The second port counts any 200 from the resumed gateway's `/readyz` as a join. It reported one in 3 of 11 runs on `71d47f29`, and in 3 of 10 on 0.4.0.
In the failing run whose output was read, the gateway was no longer ready 2 s later, answered the revoked token with 503, and no request was lost.
That matches [the earlier runs](scripts-after-the-control-plane.md#the-intermittent-script), in which it was ready for about 0.1 s. Nothing was changed.

## A large request behind stalled groups

One script stalls 16 groups with two requests of 7 MiB each, and expects a healthy group's request of 8 MiB to meet a deadline of 20 s.
It failed in the first pass, and passed on 0.4.0 a moment later, which looked like a regression. Pairs of runs, with `7dbbf753` and 0.4.0 at the same time, showed that CPU time decides.

| CPUs | this release | 0.4.0 |
| --- | --- | --- |
| 7 | Signed after 9.9, 9.5 and 9.2 s | Signed after 9.8, 9.6 and 9.7 s |
| 1, for both, beside other scripts | `deadline_exceeded` after 28.0 and 26.7 s | `deadline_exceeded` after 28.9 and 32.5 s |

Before the groups stall, the same request takes 0.4 to 0.8 s on 7 CPUs, and 2.5 to 3.1 s on one. The wait fits the known issue K15, and was not traced.
