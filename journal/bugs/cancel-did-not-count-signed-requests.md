# `cancel` did not say that most requests were already signed

**Found by** an independent check that followed the guide's procedure for a stolen token.

**How it showed.** Of 15,717 pending requests, 1,631 were cancelled and the others signed meanwhile. The command exited with 0, and only the rows of its table showed that. The guide's next command listed 100 of the signed ones.

**Cause.** The cluster signs such a backlog in seconds. No cancellation can win that race, and a revocation that also refused the token's requests would only start it a second earlier.

**Fix.** `cancel` counts the signed requests on stderr, and the guide lists them all. The exit status stays 0, since a script that cancels a release races its signatures in normal use.

**Test.** `cancels_one_request_and_a_release_and_nothing_else`.
