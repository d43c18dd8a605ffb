# Python's `sign_in_order` waited for its input, and for stalled groups (K32, K21)

Found by an independent check. A queue that stayed open with fewer than 1,000 requests was never submitted, and each block with a request of a stalled group took a whole long poll.

- **Cause.** The calling thread filled a block before its thread started. And no block remembered which groups an earlier one had found stalled.
- **Fix.** A block's thread starts with its first request, and submits after 0.5 s at most. As in the Rust client, stalled groups get calls of their own, which do not count as running blocks.
- **Not chosen.** A thread that reads the input could also yield results while the input blocks. But an iterable may be bound to its thread, as a cursor of `sqlite3` is.
- **Cost.** Up to one more thread for each buffered block.
- **Tests.** `test_iterator_submits_while_it_waits_for_its_input` and `test_group_that_is_known_to_be_stalled_shares_no_call_with_others`. The second now also limits the buffered blocks, since a stalled request no longer fills the window of running ones.
