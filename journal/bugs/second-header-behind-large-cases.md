# A second header waited for the checks of large cases

**Found by** an independent model's check of blame, as a suspicion. A test of the signer's state machine confirmed it; it was not shown on a cluster.

**Symptom.** A signer that held another header of a case's round reported no equivocation until it had judged the case, if the case's message was over 112 KiB.

**Cause.** Such cases are hashed one at a time on a thread of low priority, and [only small ones](cases-starved-rounds.md) had their header compared on arrival.
The signer's header reports normally show the leader the conflict first, but a new leader may get them up to 60 s later, and waits only [4 s for objections](objection-timeout.md).
A member with an invalid share could then be excluded for an equivocated round. No honest member could, and the ban only came late.

**Fix.** A conflict needs only the header's signature, and no hash of the package. The signer verifies and records a large case's header on arrival, which reports any conflict.

**Cost.** One more signature verification for each large case.

**Test.** `second_header_does_not_wait_for_the_check_of_a_large_case`.
