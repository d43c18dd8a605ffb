# The winner of an election handed over as slow

**Found by** an independent model's check of histories under disk faults.

**Symptom.** With an fsync of 500 ms on all gateways, the winner of an election handed over 400 ms later, in one of six failovers. Signing stopped for 4.1 s in that run, and for 8 s in the finder's.

**Cause.** The winner writes its vote twice while the followers' disks are idle. Their median delay of the last second was near zero, so the winner was an outlier.

**Fix.** A leader hands over for slowness only after it has led for one write and one sample window of a second. A blocked disk, a shutdown and a request are not delayed.

**Cost.** A winner that is really slow leads for that much longer. A failover on such disks still takes about 3 s, since its writes follow each other.
In 18 failovers after the fix no winner handed over. In two of those runs the earlier leader did, when all disks turned slow at once, which stopped signing for about 2 s. That is not fixed.

**Test.** `winner_of_an_election_hands_over_only_if_the_followers_write_faster`.
`known_issue_k14_leadership_is_transferred_when_all_disks_turn_slow` shows the open handover. It assumes that the followers' first slow write starts after the leader's.
