# A correction that was published at a replaced voter reached no other node

**Found by** an independent model's check of the gateways' membership changes.

**Symptom.** A mistaken edition replaced two of three gateways by keys that did not run. Its correction was published at one of the two, and `manifest publish` succeeded.
The leader, the coordinators and the signers never loaded it, and the leader later carried out the withdrawn list.

**Cause.** Editions are only fetched, and a gateway ended its subscriptions to removed gateways after 10 s, even while they were voters.

**Fix.** A replica asks each member that its list removes for its notice, unless the key is stolen. The notice now has the serial of the sender's list.
If that is a later one, the gateway subscribes to the gateways in it, also to replaced ones.

**Rejected.** Only keeping the subscription: the manifest has no address of a replaced gateway, so a restart would end it.

**Cost.** Five small calls a second to each leaving member. A gateway of 0.2.0 has no notices, so while one runs, publish a correction at a gateway that both editions list.

**Test.** `correction_that_is_published_at_a_replaced_voter_reaches_the_kept_gateway` in the lab's `end_to_end` tests.
