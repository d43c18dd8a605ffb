# Replays and just-committed requests counted against admission

**Found by** independent models' checks of the API, the core and clients' histories.

**How it showed.** A small batch that was repeated after some 429s never completed: its finished items took the group's capacity each time. A group
also got 429 several hundred requests below its limit.

**Cause.** Only large calls looked for a finished request before admission. And a request counted both as pending and as proposed between its apply and the end of its proposal.

**Fix.** Every call looks first. A small call leaves its thread for that only if the store's id filter may contain one of its ids, so new requests read no disk.
Before a rejection, the acceptor stops counting the proposed requests that the store has applied.

A failed commit now also fails only the queue of its own traffic class. Before, one large payload that timed out failed all queued small calls.

**Tests.** `repeated_small_batch_completes_although_its_replays_would_fill_the_group`, `request_counts_once_between_its_apply_and_the_end_of_its_proposal`,
`failed_commit_of_a_large_payload_fails_no_queued_small_call`.
