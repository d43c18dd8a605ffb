# A statement named one file for frostproof, and another for cosign

**Found by** an independent check of 0.4.0 against stock verifiers.

**How it showed.** With `Digest` beside `digest`, the members' policy, their audit logs, the search and `verify` saw the first digest. cosign accepted only the file with the second.

**Cause.** Go matches keys without regard to case. The parser did so only for `subject` and `name`, and even such a statement was signed unless a member had a name policy.

**Fix.** `check_unambiguous` covers every key that a verifier reads, repeated algorithms, and each JSON object with a list of subjects that the index cannot read although Go can, as with a null name, a lone surrogate or an unknown `_type`.
The first version left out the last, and a second independent check showed that cosign accepts it. That check also found that a minisign comment without text is a file's signature that no search finds, so it is rejected too.
A third found that Python reads statements with `NaN`, a byte order mark or in UTF-16. Matching each parser's leniency was the wrong approach, so any malformed object is now rejected.
The gateway answers 400, each member declines whatever its policy, and `verify` fails. The index's parser only notes the new kinds, since its result is part of the segments' format.

A member declines with `name_not_allowed`, because gateways of earlier releases cannot decode a new reason, and a transient decline would leave the request pending for a day.
Rejecting every payload of in-toto's type that is no statement was considered and dropped: in-toto's links have that type too.

**Cost.** A gateway and each member parse a statement once more. A repeated submission of an ambiguous statement that 0.4.0 stored gets 400, and its request stays readable by id.

**Tests.** `statement_whose_file_no_search_would_find_fails_the_check`, `ambiguous_statement_fails_the_check_and_does_not_verify`, `declines_ambiguous_statement_without_a_policy`, `submission_shows_its_subjects_and_an_ambiguous_statement_is_rejected`.
