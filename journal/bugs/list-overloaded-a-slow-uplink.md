# `sign --from` overloaded a slow uplink (K48)

Found by an independent check. At 2 Mbit/s, a list of 32,000 lines failed, while lists of 2,000 passed.

- **Cause.** 32 blocks each uploaded four calls at once. The bound on uploads was each block's own. The calls timed out together, and were sent again.
- **Fix.** All batches of a client share four upload permits, each held until the socket has taken the body ([client-limits.md](../decisions/client-limits.md)).
- **Cost.** While other large bodies are unanswered, an upload's timeout is longer by up to 65 s for each gateway, within the limit of 120 s. Hedges are unchanged.
- **Test.** `blocks_wait_for_the_uplink_and_delay_no_upload_of_another_group` replaces the expected failure. That one's server read every body, and so was a fast uplink. The new one reads none, and allows 4 bodies where the old allowed 17.
