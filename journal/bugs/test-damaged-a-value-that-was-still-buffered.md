# A test damaged a value that the gateway still had in memory

**Found by** CI, once: `running_gateway_exits_when_it_reads_a_damaged_value` failed with "a backup has copied the damaged value". It then passed 96 times under load.

**Cause.** The test damaged the value as soon as it appeared in its file. Until that file's sync has ended, a backup reads the intact copy in the write buffer, and rightly succeeds. The product was not at fault.
A delay of 1.5 s after each write to the value log failed it 8 times of 8. Several earlier tries had passed, because they delayed the test's own write too.

**Fix.** The test first waits for a later request's value, since flushes run in order. It passes 8 of 8 with that delay. A restart before the damage was the first idea, but the scrub that follows a start could repair the value.

## A second test whose damage did no harm

`restore_revokes_all_tokens_and_refuses_a_surviving_disk` failed once under load: a restore accepted a backup with one flipped bit in each of its two copies of the state.
The second copy is compressed, and its checksum covers the decompressed bytes, so that bit probably changed none of them. The file was not kept. The test now inverts 64 bytes of that copy.
