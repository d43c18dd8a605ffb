# An edition kept only a gateway that had never run

**Found by** an independent model's check of the operator's procedures.

**Symptom.** Both editions of a single gateway's re-key were published before the new gateway started. That one refused the second edition and exited, and the old one served no request.

**Cause.** The check that an edition keeps a gateway had two mistakes. It accepted a kept key that had never joined, which cannot join later: it accepts only the keys of its list.
And an added gateway applied it to its own manifest, however many editions it had missed.

**Fix.** A gateway refuses an edition that keeps no voter of its log, so `manifest publish` fails and names the remedy. A gateway that fetches an edition that lists it skips the check.
A learner is ready up to 2 s before its promotion, and a script may publish then, so a publication waits up to 3 s for that.

**Failed attempt.** The first fix counted learners, also one that had copied nothing, whose restart then stopped the cluster. It also skipped the check for a publication at a replaced voter
that the edition listed again, and no signer could fetch that edition. An independent model's check of that fix found both.

**Cost.** That refusal takes 3 s. A gateway whose log lags behind the promotion refuses the edition that removes it. One in the boot gate knows no members, and makes only the earlier check.

**Tests.** `edition_is_refused_until_a_gateway_that_it_keeps_has_joined` in the lab's `end_to_end` tests, the unit tests in `crates/gateway/src/driver/editions.rs`,
and `status_does_not_list_a_learner_as_a_voter` in `crates/replication/tests/operations/membership.rs`.
