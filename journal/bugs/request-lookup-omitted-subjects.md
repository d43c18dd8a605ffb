# A request's look-up showed the statement's hash as its digest

**Found by** an independent check that followed the guide's procedure for a stolen token.

**How it showed.** The guide says to read a request's subjects with `frostproof requests ID`, and to have verifiers reject those digests. The command and the console showed no subject, and their only digest was that of the statement's JSON.

**Cause.** `GET /v1/requests/{id}/submission` summarized the statement by code of its own, and not as the search does.

**Fix.** It returns `subjects`, from the same function and in the same form as a search, and `ambiguity` for a statement that an earlier release accepted although verifiers can read other subjects. The console shows both, and labels the other digest as the statement's.

**Test.** `submission_shows_its_subjects_and_an_ambiguous_statement_is_rejected`.
