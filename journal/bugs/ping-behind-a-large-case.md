# A large case on slow links caused endless handovers

**Found by** an independent model's check of blame, as a regression of [the leader's pings](case-behind-dead-links.md).

**Symptom.** A case of 4,000 KiB took 66 s on links of 0.5 Mbit/s. The gateways handed over 16 times in 300 s, each leader restarted the transfer, and the cheater was not excluded.

**Cause.** A ping overtakes only the bytes that the leader still holds, and waits behind those in the network's buffers. The member counted as offline after 4 s, while it answered the followers' pings on their idle connections.
A signer of 0.1.0, which receives no ping, counted as offline too.

**Fix.** The leader pings no link of version 1, and none with a bulk transfer in either direction. The receiver returns a bulk frame's credit only when it has all of it, so no buffer or proxy can end that state early, and no minimum bandwidth is assumed.

**Cost.** A leader that is cut off from the signers holds a case of over 16 KiB until its links time out, as in 0.2.0.

**Tests.** `member_that_is_still_receiving_a_large_case_is_not_offline` and `bulk_transfer_lasts_until_the_receiver_drops_the_frame`.
