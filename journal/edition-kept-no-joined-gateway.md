# An edition kept only a gateway that had never run

**Found by** an independent model's check of the operator's procedures.

**Symptom.** Both editions of a single gateway's re-key were published before the new gateway started. That one refused the second edition and exited, and the old one served no request.

**Cause.** The check that an edition keeps a gateway had two mistakes. It accepted a kept key that had never joined, which cannot join later: it accepts only the keys of its list.
And an added gateway applied it to its own manifest, however many editions it had missed.

**Fix.** A gateway refuses an edition that keeps no voter or learner of its log, so `manifest publish` fails and names the remedy. A gateway that the edition lists skips the check.

**Rejected.** Requiring a voter: a learner is ready up to 2 s before its promotion, and a script may publish then.

**Cost.** A gateway whose log lags behind the addition refuses the edition that removes it. One in the boot gate knows no members, and makes only the earlier check.

**Tests.** `edition_is_refused_until_a_gateway_that_it_keeps_has_joined` in the lab's `end_to_end` tests, and `added_gateway_accepts_an_edition_without_the_gateways_that_it_knows` in `crates/gateway/src/driver/editions.rs`.
