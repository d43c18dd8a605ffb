# `manifest publish` stopped at a gateway of 0.1.0

**Found by** an independent model's check of the operator's tools.

**Symptom.** During an upgrade, `manifest publish` and `manifest status` failed with 404 although other URLs were upgraded.

**Cause.** The client took `path_not_found` as final, but it describes only the gateway that answers.

**Fix.** The call moves on, at most twice for each other URL.

**Cost.** URLs with a wrong path fail after those retries, not at once.

**Test.** `gateway_that_lacks_a_path_is_left_for_one_of_a_later_release`.
