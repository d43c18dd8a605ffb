# An exclusion without an enrollment could not be checked

The journal suspected it, and an independent model reproduced it. A member withheld its enrollment and, with a colluding coordinator's key, reported its own invalid share of an invented round.
It was excluded, and both checkers answered `unchecked`. Only the accused could have supplied the missing input.

Only the API asked for enrollments. Now the leader judges no share of a group until all its members are enrolled, since any of them may become an accuser. It imports a returned
bundle only if the accused and that bundle's accusers are. Neither is acknowledged or charged, so the sender repeats it until the enrollments exist.

Cost: after a restore that has lost enrollments, an exclusion returns only with them. The group accepts no request until then.

Test: `transcript_and_returned_bundle_wait_for_the_enrollments_that_the_checker_needs`.
