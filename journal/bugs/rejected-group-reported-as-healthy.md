# A group that no coordinator knew was reported as healthy

**Found by** an independent model's check of full disks and overload.

**Symptom.** While every running coordinator lacked a new group, its requests stayed `in_progress`, and the group reported `can_sign: true`.

**Cause.** The leader's view was built only from `Blocked` answers, and such a coordinator answers `Unable`.

**Fix.** Once a group has stalled for 5 s and each working coordinator's last failure for it is `Unable`, `stalled_groups` lists it without members, and its cause is `no_coordinator`. The view's encoding is unchanged.

**Regression.** Only `Blocked` ended the report, so it outlasted the cause while overlapping requests were refused by policy, as a second check found. `PolicyDeclined` ends it too. A signature ends the stall itself.

**Cost.** As with no coordinator at all, the counts of spare members and unavailable groups are unaffected. A follower of release 0.2.0 still answers `in_progress`.

**Tests.** `group_that_every_coordinator_rejects_cannot_sign`, `policy_refusal_shows_that_a_coordinator_has_learned_the_group`.
