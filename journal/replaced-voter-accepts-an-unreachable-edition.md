# A replaced voter accepts an edition that no node can fetch

**Found by** an independent model's check of corrections of the gateway list. It is open.

**Symptom.** A mistaken edition replaces two of three gateways by keys that never run. A second one, published at a replaced gateway, lists the replaced two and removes the third.
`manifest publish` succeeds, but no signer or coordinator can fetch that edition, and signing stops when the third gateway stops leading. Installing the edition by hand should end it.

**Cause.** `check_gateway_remains` lets different keys satisfy "is listed" and "is a voter". A replaced gateway that has missed the first edition compares with an even earlier one.

**Failed attempt.** That gateway also compared a publication with the list in the leader's notice. A notice is unverified, so a stolen key could then block editions that skip a serial, once even its own revocation.
A replaced gateway that still leads got no notice at all. The change is undone.

**Related, without a test.** `store_notice` keeps the notice with the highest serial. One from a stolen key hides those from authenticated links until a restart, so a correction that is published at a replaced voter reaches no other node.

**Not yet tried.** Keeping authenticated notices apart, and requiring one key that is both listed and a voter.

**Test.** `known_issue_replaced_voter_accepts_an_edition_that_no_node_can_fetch`.
