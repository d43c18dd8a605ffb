# A signer whose whole disk went back looked intact

**Found by** an independent check; it was the known issue K59.

**How it showed.** After `data_dir` was restored from an earlier copy, `audit verify` passed, and searches and signed lists lacked the lost records without saying so.

**Cause.** The only record of the log's end was on the same disk.

**Fix.** [The gateways keep a signed copy of it](../decisions/end-of-the-audit-log.md#a-disk-that-goes-back-as-a-whole). K59 remains for records that no gateway has heard of.

**Cost.** See that entry. A signer that was restored from an incomplete backup gives no lists from then on, as after any other loss.

**Tests.** `gateway_shows_a_signer_that_its_whole_data_directory_went_back`, `returned_head_shows_a_rollback_once_even_after_later_records`, `gateway_cannot_invent_a_loss`, `new_disk_records_its_loss_and_still_gives_lists`, and two in `head_tests.rs`.
