# Two editions of one serial were reported as loaded

**Found by** an independent model's check of the operator's tools, as a suspicion.

**Symptom.** A publication reached one gateway and failed. While that gateway was cut off, other content was published under the same serial. `manifest status` then said that all nodes had loaded it,
while one gateway refused a group as retired and the others accepted its requests.

**Cause.** Nodes report only their serial, and rightly refuse a change without a higher one.

**Fix.** A gateway compares the header and the content digest of its peers' offers with its own, and lists those that differ as `conflicting_gateways`. `manifest status` and `manifest publish` then exit with 1 and ask for a higher serial.
The nodes do not converge by themselves, since the registry signed both editions and nothing orders them.

**Test.** `status_names_a_gateway_with_another_edition_of_the_same_serial`.

## An edition installed as a file hid the conflict

**Found by** an independent model's check of this fix.

**Symptom.** One gateway loaded an edition from a file, and other content was published under the same serial. `manifest publish` and every gateway's `manifest status` succeeded, while the gateways answered requests differently.
The same held once the gateway with the first edition was wiped, though other nodes still had that edition.

**Cause.** Only offers were compared, and only with a publication of the loaded serial. The gateway with the file has none, and offers only the previous serial.

**Fix.** Gateways and coordinators send `Digest` before each `Loaded`, on the same link, so no status shows a serial without having compared it. A gateway compares digests and offers with its loaded manifest.
The status lists coordinators as `conflicting_coordinators`.

**Cost.** One message of link version 3, and one hash of the manifest for each edition, on a blocking thread. A coordinator that lies makes both commands exit with 1 and name it until it is retired. The edition is delivered regardless.

**Tests.** `every_gateway_reports_a_conflict_with_an_edition_installed_as_a_file`, `status_names_a_coordinator_with_another_edition_of_the_same_serial`.

## Open: only signers have the other edition

Signers report no digest, and neither do nodes of 0.2.0. A signer's report is unverified, so one malicious member could fail every publication. Its file may also be the whole manifest or an extract
of an earlier release, for which the gateway has no digest. A signer with another edition declines requests and is never blamed. Publish a higher serial.

**Test.** `known_issue_status_misses_a_signer_with_another_edition_of_the_same_serial`.
