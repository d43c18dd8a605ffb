# A release's own queue passed for a distant leader

Found by a review of a test from which a failing case had been removed.

- **Symptom.** In a model with commits of 4 ms, where each queued proposal adds 5 ms, a release kept 80 requests in the log, and 148 at 20 ms. The bound is 36.
- **Cause.** Both the test and the product were wrong. The model charged a proposal for those behind it, so even the first commit looked like a long path. With the model corrected, the lane's base still rose with its own queue, and at 30 ms that ended the short window.
- **Fix.** When a queued commit would end the short window, the lane drains and one proposal measures the path alone. The window stays short only if that takes less than 10 ms.
- **Cost.** While the log is that slow, each measurement idles the lane for about two short commits. If the leader moves away during a release, the window grows about two round trips later. Neither was timed on a real cluster.
- **Tests.** `long_release_keeps_a_short_queue_in_the_log`, and `release_leaves_the_short_window_if_the_leader_moves_away` for the opposite case.
