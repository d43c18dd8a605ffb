# A replaced voter accepted an edition that no node could fetch

**Found by** an independent model's check of corrections of the gateway list.

**Symptom.** A mistaken edition replaced two of three gateways by keys that never ran. A second one, published at a replaced gateway, listed the replaced two and removed the third.
`manifest publish` succeeded, but no signer or coordinator could fetch that edition, and signing stopped when the third gateway stopped leading.
Also, one notice from a stolen key kept a valid correction at a replaced gateway from reaching any other node.

**Cause.** `check_gateway_remains` let different keys satisfy "is listed" and "is a voter". A replaced gateway that had missed the first edition compared with an even earlier one.
`store_notice` kept only the notice with the highest serial, which anyone with the notice key can forge.

**Fix.** A gateway that the latest list omits requires one key that is in that list, a voter, and kept. If the publication skips a serial and removes a voter, it first asks all members for their lists over
authenticated links, so a replaced leader learns of them too. A key that either edition lists as stolen is ignored, and an edition that lists a further key as stolen is not checked.
A list without a voter is not checked either, so each mistaken list still has a correction. Notices are kept by sender, and authenticated ones apart from the others.

**Failed attempt.** The gateway compared a publication with the last notice that it had received. A stolen key could then block editions that skip a serial, once even its own revocation, and a replaced leader got no notice at all.

**Rejected.** Delivering the removing edition to replaced gateways: they would then answer 503 earlier in every ordinary replacement, and a restart of one would wait for the added keys.

**Cost.** Such a publication waits up to 2 s for a peer that hangs, and a refusal takes 3 s. A member whose theft is not yet listed can make another gateway refuse an edition that skips a serial and removes a voter.
The error names its key, and the next serial or a revocation passes.

**Limits.** A peer that is cut off or runs 0.2.0 reports no list, and one of 0.2.0 does not fetch a correction from a replaced gateway.
A flood of forged notices under many names can displace other unauthenticated ones while it lasts.

**Tests.** `replaced_voter_refuses_an_edition_that_no_other_node_can_fetch` in the lab's `end_to_end` tests, the unit tests in `crates/gateway/src/driver/kept_gateways.rs`,
`notice_of_a_revoked_key_hides_no_list_of_a_removed_voter`, and `known_issue_replaced_voter_misses_the_list_of_a_voter_of_release_0_2`.

## Open: a missed revocation, and a reused serial

**Found by** an independent model's check of this fix. Both cases need two mistaken editions, the second one published at a replaced gateway, and no fix was tried.

- A key that the missed edition lists as stolen looks like a new revocation, which is never checked. Telling the two apart would let a peer's claim block a revocation (`known_issue_stolen_key_of_a_missed_edition_skips_the_check`).
- An edition with the missed one's serial is not compared with it, and `manifest status` shows each side only as offline. Comparing would let any voter block the next serial (`known_issue_replaced_gateway_accepts_the_serial_of_a_missed_edition`).
