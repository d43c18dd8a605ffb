# A wrong `CURRENT` could select a partial generation

**Found by** a model's reading of the store, and then shown by the test below.

**Symptom.** A crash during a snapshot's download or a conversion leaves a partial generation. If `state/CURRENT` was then damaged so that it named that one,
the start took it as the state, and removed the complete one.

**Cause.** Only `CURRENT` told the two apart.

**Fix.** A new generation holds an empty file `incomplete` until just before it becomes current. A start refuses such a generation, and removes nothing.
One that an earlier release left has no such file.

**Cost.** One fsync of a directory for each generation.

**Test.** The test of a missing or wrong `CURRENT` in `crates/store/src/backend/tests.rs`.
