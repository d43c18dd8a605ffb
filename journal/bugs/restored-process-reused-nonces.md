# A restored process checkpoint reused nonces

**Found by** an independent check of the documented limits. It was not shown on a real checkpoint.

**Cause.** Only a VM generation counter revealed a restore. A process checkpoint keeps that counter, and can keep the connections and the clocks.

**Fix.** A signer or coordinator holds a pipe, and restarts when that has another inode number or change time. [restored-memory.md](../decisions/restored-memory.md) has the options, the cost, and why a virtual machine without a counter has no fix.

**Test.** `restored_process_withholds_its_share_without_a_vm_generation_counter`.
