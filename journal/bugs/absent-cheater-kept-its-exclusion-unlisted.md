# An absent cheater kept its exclusion out of a restored registry

**Problem.** An independent check restored a backup that predates a group's enrollments and an exclusion, while the cheater stayed offline. The honest members returned the bundle, but it was never listed or served.

**Cause.** A returned bundle waited for the enrollments of its accused and its accusers, which `frostproof-check` needs. Each member returns only its own.

**Fix.** The accused's enrollment is not awaited. The accusers' are awaited for 20 s, so that a member cannot replace a provable bundle by one that names an unenrolled accomplice, and an absent accuser blocks nothing for good.
This excludes no further member: among f + 1 accusers one is honest, and accuses only in a case, which the leader opens only about an enrolled member.

**Cost.** The lost enrollment stays lost until its member connects. Meanwhile the checker verifies the share and the accusations, and reports `unchecked`, unless it is given an extract from before the restore.
Members could keep the enrollments with each bundle, but one has up to 13 MB, that needs new messages, and the bundles of earlier releases would still lack them.

**Test.** `absent_member_keeps_no_returned_bundle_out_of_the_store`. The earlier test required the wait for the accused, and now covers only an accuser.
