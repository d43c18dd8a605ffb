# A leader with an earlier edition stopped all signing

**Found by** an independent model's check of the setup and upgrade procedures.

**Symptom.** After a gateway that lacked the current edition became the leader, requests of the groups that it lacked stayed pending, while all nodes were ready.

**Cause.** Such a request was suspended without a failure, so no stall was seen, and the leader ignored the serial in its followers' reports.

**Fix.** The leader hands over to a follower that has had a higher serial for 5 s, unless only the leader reaches a coordinator. Votes do not depend on the serial, since the only
complete log may be beside the earlier edition. The leader no longer adopts a request of a group that it lacks, whose signature it would count as invalid.

**Test.** `leader_with_an_earlier_edition_hands_over_once_a_publication_would_have_arrived`.
