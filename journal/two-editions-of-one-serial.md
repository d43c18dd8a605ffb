# Two editions of one serial were reported as loaded

**Found by** an independent model's check of the operator's tools, as a suspicion.

**Symptom.** A publication reached one gateway and failed. While that gateway was cut off, other content was published under the same serial. `manifest status` then said that all nodes had loaded it,
while one gateway refused a group as retired and the others accepted its requests.

**Cause.** Nodes report only their serial, and rightly refuse a change without a higher one.

**Fix.** A gateway compares the header and the content digest of its peers' offers with its own, and lists those that differ as `conflicting_gateways`. `manifest status` and `manifest publish` then exit with 1 and ask for a higher serial.
The nodes do not converge by themselves, since the registry signed both editions and nothing orders them.

**Limit.** The comparison needs both gateways' signed editions. It sees nothing once the gateway with the first edition is wiped, though signers and coordinators may still have that edition. Nodes would have to report a digest, which is not built.

**Test.** `status_names_a_gateway_with_another_edition_of_the_same_serial`.

## Open: an edition installed as a file hides the conflict

**Found by** an independent model's check of this fix.

**Symptom.** One gateway loads an edition from a file, and other content is published under the same serial. `manifest publish` and every gateway's `manifest status` succeed, while the gateways answer requests differently. Release 0.2.0 detects no conflict at all.

**Cause.** `list_conflicting_gateways` compares offers only with a publication of the loaded serial. The gateway with the file has none, and offers only the previous serial to its peers.

**Proposed fix, not tried.** Compare offers with the header and `ContentDigest` of the loaded manifest, computed once per edition. That covers only the status of the gateway with the file.
For the other gateways to see the conflict, `Loaded` must carry the digest. Missing confirmation of the signatures is no proof, since a gateway without `registry.pub` never confirms them.

**Workaround.** Publish a higher serial.

**Test.** `known_issue_edition_installed_as_a_file_hides_a_conflict`.
