# The second checker could not read a manifest with a former gateway

**Found by** an independent model's check of blame and evidence.

**Symptom.** After a gateway was removed, `frostproof-check-py` called the published manifest unreadable, and so would any checker written
from `docs/evidence.md`. The Python client's `read_manifest` uses the same parser.

**Cause.** The requester key `former_gateway` was added to the manifest and not to the specification. No manifest of the corpus has it.

**Fix.** The specification and the Python schema have the key. It costs nothing.

**Tests.** `test_specification_and_python_checker_have_each_manifest_key_of_the_rust_checker` failed before the fix, and fails for any
key that is added in Rust alone. `test_both_checkers_agree_on_each_variation` now varies the optional keys too.
