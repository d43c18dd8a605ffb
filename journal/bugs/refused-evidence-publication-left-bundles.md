# A refused `evidence publish` left bundles behind

**Found by** an independent check of the tests' history.

**How it showed.** The test had come to assert only that `index.json` is absent. With its earlier assertion, that the directory is absent, it failed in 9 of 10 runs.

**Cause.** The command wrote each bundle once that one was proven, before it had checked the others. A bundle discloses its message.

**Fix.** A first pass checks all bundles, and a second fetches, checks and writes them. Holding them would take up to 8 MiB for each, and a staging directory needs a private place of that size.

**Cost.** Each bundle is downloaded twice.

**Test.** `check_publication` in `crates/cli/tests/client/evidence.rs`. The same check found that `publication_does_not_start_after_the_revocation_of_its_token` sent an empty body. It sends a valid edition again, and compares the serial.
