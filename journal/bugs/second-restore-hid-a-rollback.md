# A second restore hid a signer's rollback, and returned records stayed lost

**Found by** an independent check of the fix for K59.

**How it showed.** After Monday's backup, the signer recorded its loss. After Tuesday's, which also lacked Wednesday's records, `audit verify` passed and the signer gave an incomplete list.
With the complete log back, it reported a hash as missing that the log had.

**Cause.** The record of a loss was only on the disk that goes back, and the signer had replaced the gateways' head with Monday's. No reader compared the record with the log again.

**Fix.** Each head repeats the recorded losses, and every reader looks for each lost hash in its segment.

**Cost.** 48 bytes in each head, and the read of up to one segment in each search or page of a list, for each recorded loss.
The same check showed that gateways which crash with the signer forget the last 10 s. K59 now says so: saving each head would add syncs to the disk of the gateways' log.

**Test.** `rollback_outlasts_a_second_restore_and_ends_when_the_records_return`.
