# Uploads stayed on a hung gateway

**Found by** an independent model's check of the fixes to the clients.

**Symptom.** Up to 30 of 72 concurrent calls of 512 KiB timed out beside two healthy gateways.

**Cause.** Once the hedges were spent, a call waited for its whole upload allowance, up to 120 s.

**Fix.** In both clients, a call moves on without hedge credit when its gateway has been silent for two response timeouts while another answers.
The first attempt stays open, since a congested link can delay probes while the upload progresses.

**Cost.** A body can be sent twice over such a link.

**Tests.** `uploads_leave_a_silent_gateway_after_the_hedges_are_spent` and `test_upload_leaves_a_silent_gateway_after_the_hedges_are_spent`.
