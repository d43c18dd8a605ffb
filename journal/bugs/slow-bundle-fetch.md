# A restarted signer on a slow link never became ready

**Found by** an independent model's check of signers.

**Symptom.** With a bundle of 8 MiB and a link of 3 Mbit/s, the leader closed the link every 20 s, and the transfer started again.

**Cause.** The signer repeated its fetch every 5 s while the bundle was arriving, and the leader allows four fetches of each bundle.

**Fix.** A link loses no message, and a new link or term brings a new listing, so a repetition is rarely needed. They now follow after 5 s, 1 minute,
10 minutes and an hour without a complete bundle, and only a new listing resets that sequence.

**Test.** `slow_bundles_are_not_fetched_until_the_leader_closes_the_link`.
