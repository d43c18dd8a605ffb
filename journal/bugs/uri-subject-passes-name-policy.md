# A subject name that reads as a URI passed `name_patterns`

**Found by** a review of the specification, and reproduced by an independent model.

**Symptom.** Members that allowed only `left-pad-*.tgz` signed `left-pad-://left-pad-1.tgz`, which `verify` accepted for a file of any name.

**Cause.** The policy read the name as a path, and the verifier as a URI. The name `_` passed the pattern `?` in the same way.

**Fix.** Both use `is_file_name`. Any other name matches only a pattern that is no file name either, or that allows every file name.

**Test.** `requires_every_name_to_match_and_at_least_one_name`.
