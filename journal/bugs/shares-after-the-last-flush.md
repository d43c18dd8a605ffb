# A stopping signer sent shares that its audit log did not count

**Found by** an independent model's fault check, whose audit logs lacked 12 repeats after SIGTERMs. Over 25 SIGTERMs under load, a signer then sent 60 more shares than it logged.

**Cause.** After its last flush, the signer lets its links write their reports. It also served rounds in that time, so repeats, declines and accusations could leave without a record.
A statement's first share always had its record. A hook could also start after the others were killed.

**Fix.** After that flush, the state machine sends no message and starts no hook. The hooks are killed afterwards.

**Cost.** None: the coordinator retries those rounds as for any disconnect.

**Test.** `sends_nothing_and_starts_no_hook_after_the_last_flush`.
