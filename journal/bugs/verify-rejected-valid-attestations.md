# `verify` rejected valid attestations

**Found by** an independent model's check of the clients.

**Symptom.** `verify` failed if the predicate had a lone surrogate, deep nesting or the number `1e999`; a signer's name policy uses the same parser. With
`--digest`, it failed if an unrelated subject had another algorithm.

**Cause.** `#[serde(flatten)]` decodes the values that `IgnoredAny` should skip. The digests of all candidate subjects were requested together.

**Fix.** The keys are listed in passes of their own, which skip the values. With `--digest`, the subjects that it covers fully are compared.

**Cost.** Three passes over the payload, none of which buffers the predicate.

**Tests.** `predicate_is_not_decoded` and `given_digest_must_cover_one_subject_only` failed before the fix.
