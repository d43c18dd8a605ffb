# A restore gave an exclusion another bundle

**Problem.** In [an independent check](../decisions/power-loss-check.md#the-changed-bundle-id), 5 of 60 exclusions had another evidence id after a restore, so published links to them got 404.

**Cause.** The restored leader decided a case that was open in the backup, or a new one about the same member, while the signers were still returning their bundles. The first to commit is final.

| option | verdict |
| --- | --- |
| The returned bundle replaces the new one | The new id has been served by then. |
| The leader decides no case for some time after a restore | No time suffices for any number of bundles, and it delays new cheaters' exclusions. |
| A member does not accuse a member whose bundle it holds and the leader does not list | Chosen. It needs no new message. |

**Fix.** Such a member abstains, and returns that bundle next. After 120 s it accuses again, so a bundle that is never committed blocks no exclusion. It still reports an equivocation. A restarted signer knows only the ids of its bundles, so a case makes it load the unlisted ones, and it answers the case's repetition.
If the honest members hold the bundle, the others are too few for a second one.

**Result.** With 15 signers, three gateways and a backup with 60 open cases, four restores of release 0.4.0 changed 54, 23, 0 and 18 ids, and four with the fix none.
In every second restore the signers had restarted. A first attempt, which started one gateway 8 s before the others, did not show the race.

**What no fix covers.** f + 1 members may lack the bundle, as after losing their disks, while no holder's bundle has arrived. The leader cannot tell that from a first offence, in which P4 requires the exclusion.

**The first fix was incomplete.** Accusations in the backup counted among those f + 1, so with f of them stored, one member that had missed the bundle sufficed. Now an accepted loss discards the stored answers of the open cases, and each member is asked again.
A case that the backup left undecided therefore needs its accusers to be online once more. `accusations_from_before_an_accepted_loss_form_no_bundle` shows both.

**What failed.** The first fix stayed silent instead of abstaining, with no limit. The signer's fuzz target, which requires an answer to each case, found that.

**Cost.** After a restore, a restarted signer answers its first cases about 1 s later, or 3 s if a bundle is unreadable.

**Tests.** `accuses_no_member_whose_bundle_the_leader_lacks`, `bundle_that_no_leader_commits_blocks_no_case_for_good`, `unreadable_bundle_delays_a_case_only_briefly`.
