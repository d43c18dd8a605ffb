# A fault test failed on processors without AVX-512 IFMA

**Found by** an independent model's check of the test suite, on Zen 3.

**Symptom.** `corrupt_point_yields_no_share` failed in every run, and with it `cargo test --workspace`.

**Cause.** The test was wrong. Its third case planted a corrupt binding term, which the portable backend neither stores nor reads, so the
round returned the valid share. CI had only ever run the unit tests with the IFMA backend.

**Fix.** That case is now `corrupt_source_of_the_binding_term_yields_no_share`. It corrupts the value from which the selected backend takes
the term, and requires an error on both. `.ci/run` also runs the crate's tests with `FROSTPROOF_PORTABLE_ARITHMETIC=1`.
