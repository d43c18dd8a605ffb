# An edition dropped an enrollment, and stopped its group

**Found by** an independent check.

**How it showed.** A member enrolled by hand, so only one edition held its enrollment. The next was built with the edition before that as `--previous`. It was committed, and the group's requests got `group_not_ready`.

**Cause.** Only uploads and a single build checked that an enrollment keeps its groups.

**Fix.** `check_successor`, which each proposal passes, and `manifest check --previous` apply `check_enrollments_remain`.

**Cost.** One pass over the hashes of each changed enrollment.

**Test.** `edition_that_drops_an_enrollment_is_refused`. It also covers step 5 of the installation by hand, whose `manifest check FILE` failed on an extract: the step and the error now name the signer's options.
