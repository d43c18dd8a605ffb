# Leaders kept handing over to a follower of 0.1.0 that could not lead

**Found by** an independent model's check of [an earlier fix](no-handover-during-an-upgrade.md).

**Symptom.** Two gateways without coordinators handed over 33 times in 35 s to a follower of 0.1.0 in its boot gate, and never to the gateway that could sign.

**Cause.** Such a follower reports nothing, so it is assumed to reach the coordinators, and it came first in the cyclic order.

**Fix.** A leader that tried it in its previous term omits it, if another follower has a coordinator.

**Rejected.** Always preferring real reports. They list a dead link to a coordinator of 0.1.0 until it times out, so two isolated gateways would hand over to each other.

**Cost.** Each isolated leader still loses one term to that follower. If two such followers precede the gateway that can sign, which takes seven gateways, a leader alternates between them.

**Test.** `follower_without_a_report_is_retried_only_as_the_last_candidate` in `crates/gateway/src/handover.rs`.
