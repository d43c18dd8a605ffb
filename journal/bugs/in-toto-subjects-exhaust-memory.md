# One in-toto statement took 1 GB in every node that parsed it

**Found by** an independent check of 0.4.0 at its limits.

**How it showed.** A valid statement of 8 MiB, with nested objects as a digest's value, took 1 GB in each signer and gateway. With 440,000 flat subjects it took 327 MiB in a signer.
The request is durable, so the nodes aborted again at each start.

**Cause.** Each subject held its digests as a `serde_json::Map<String, Value>`, and the list of subjects was copied twice. The memory budgets charge a statement's bytes.

**Fix.** `in_toto::visit_subjects` reads one subject at a time, and keeps no nested value. The only collected form is `Subjects`, which has its names and digests in two buffers with 4 bytes for each entry.
Signers, the index, searches and `verify` all use one of the two. The API builds each subject's JSON while it writes the response.

**The result must not change,** since the hash of a segment's index file is replicated state. So the parser of 0.4.0 stays in `crates/fuzzing` as the reference of a differential test. Three things followed from that:

- `IgnoredAny` cannot skip a digest's value: it accepts `1e999`, a lone surrogate and any depth, which fail the parse and make the statement indexed by its payload's hash.
- With the feature `raw_value`, which the gateway enables, `Value` reads `{"$serde_json::private::RawValue": "TEXT"}` as the JSON in that text. The new parser does the same, and such a statement is now rejected as ambiguous.
- The first version missed that `RawValue` rejects some nested texts and surrounding white space. Mutating bytes did not find that, and generating values did, at seed 598.

An update of `serde_json` could change both parsers alike, which the differential test would not notice.

**Cost.** `verify` reads the payload five times in place of once.

**Tests.** `subjects_take_a_small_multiple_of_the_payload`, `generated_statements_have_the_subjects_that_segments_are_indexed_by`, `mutated_statements_have_the_subjects_that_segments_are_indexed_by`.
