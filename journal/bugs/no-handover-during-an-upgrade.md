# A partition during an upgrade from 0.1.0 stopped all signing

**Found by** independent models' checks of upgrades, and of suspected losses.

| symptom | cause | fix |
| --- | --- | --- |
| A leader that was cut off from coordinators of 0.1.0 never handed over. | They send followers nothing, so no follower reported them. Followers of 0.1.0 report nothing at all. | A follower reports its link to such a coordinator once the leader has lost it. A leader without any coordinator also tries a follower of 0.1.0. |
| Coordinators rejected a new leader's term. | The old leader had raised its term for a membership entry that never committed. | The term follows the committed membership. |

**Tests.** `follower_of_version_1_takes_over_on_request` and `term_grows_with_the_first_membership_that_has_keys_only_once_it_is_committed`. The report of old coordinators was checked only with
the programs of 0.1.0, which the test suite does not build.
