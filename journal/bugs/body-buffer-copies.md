# A large body's earlier buffers stayed resident

**Found by** `.ci/run` on a loaded machine.

**Symptom.** `malformed_body_costs_memory_in_proportion_to_its_size` saw a peak of 301 MiB, above its limit of five times the body. 1 of 16 further runs failed too, with peaks from 277 to 302 MiB.

**Cause.** The buffer doubled up to the body's size. mimalloc returns freed blocks to the system after a delay, so the copies counted too, by an amount that depended on the first chunk's size.

**Fix.** Once a ninth of `Content-Length` has arrived, the buffer takes its final size. Reserving it at once would let a header alone claim address space.

**Test.** The same, unchanged. In 80 runs the peak was 260 to 269 MiB.
