# A retired signer does not receive the edition that retires it

**Found by** an independent model's check, and reproduced. Open.

**Symptom.** The signer keeps its previous edition, and logs `CertificateUnknown` for each gateway and coordinator. `manifest status` omits it, as it does every retired node.

**Cause.** A gateway refuses a retired key as soon as it loads the edition, which is before it offers that edition.

**Why it is open.** Retirement is the remedy for a node that floods the gateways, so it must end that node's access. Delivery would need a second, restricted kind of link. Nothing is lost meanwhile:
coordinators with the edition refuse the signer too. Its operator stops it, or installs the extract by hand.

**Test.** `known_issue_k20_retired_signer_does_not_receive_the_edition`.
