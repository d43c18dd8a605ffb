# A group starts before all members have enrolled

**Problem.** A group answered `group_not_ready` until its last member had enrolled. After a restore that lost the enrollments, one absent member of 15 stopped a group that needs 10.
The wait had a reason: a checker proves a bundle only with the enrollments of its accused and its accusers.

**Decision.** A group is ready at max(t, 2f + 1) enrollments. With t it can sign, and with 2f + 1 it has f + 1 honest accusers even if all f malicious members have enrolled.
A 2-of-3 group still needs all three. The leader counts only enrolled accusers, and opens cases only about enrolled members. So a member without an enrollment could cheat for free, and must not be selected.

| how to keep it from being selected | verdict |
| --- | --- |
| Its signer declines | Only an honest one does. |
| Coordinators read the manifest's enrollments | Uploaded ones are only in the gateways' store. |
| A mask in each dispatch | A second dispatch message, with a downgrade for coordinators of 0.3.0. |
| A list of all groups at the start of each term | It reads every group's enrollments on the path of a failover. |
| `OmitMembers` ahead of a dispatch, if the mask differs from what that link has been told | Chosen. A complete group sends nothing, and a link of version 3 drops it. |

A coordinator of 0.3.0 may select such a member. Its report of an invalid share then stays unacknowledged, which already makes it omit that member.

**What the first design missed.**

- The cache held only complete groups, since an incomplete one took no requests. Now each submission and dispatch of such a group would have read the store, so the cache holds masks, and each stored enrollment outdates the incomplete ones.
- After a restore, a returned exclusion waits for its accusers' enrollments, and the group used to wait with it. Now the group runs, and the signers that hold the bundle decline every package with the accused. So the leader omits the accused of a verified bundle too.
- A leader of 0.3.0 opens no case in an incomplete group. The lower bound therefore applies from command version 4.
- Counting missing enrollments as outages would have raised the alert for unavailable groups during every ordinary enrollment. They count only once the group is ready.

**Unchanged.** `manifest build` without `--online` still requires all enrollments of a new group, since nobody uploads the others later.
