# Python's calls waited for the renewal of a valid token

**Found by** an independent check. After half of the token's lifetime, GitHub's endpoint accepted calls without answering. A look-up timed out after 15 s, although the token was valid.

**Cause.** `fetch_bearer` renewed on the calling thread, for up to 10 s. It postponed the next renewal by 1 s from the start of this one, so each attempt of the call renewed again.

**Fix.** While the token is usable, a thread renews it, as in the Rust client. The next renewal starts a second after that one has ended. The guard is a time and no lock or flag, so a forked child renews too.

**Cost.** A thread for each renewal. A fork waits up to 3 s for it, as for a probe.

**Test.** `test_calls_use_the_valid_token_while_its_renewal_hangs`.
