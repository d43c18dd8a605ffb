# A member with a slow disk stalled its groups

**Found by** an independent model's check of request histories under disk faults.

**Symptom.** With exactly 10 of 15 members running, and 2.5 s per `fdatasync` at one of them, 0.8 of 8.5 requests a second were signed. Release 0.2.0 kept up. Nothing was lost.

**Cause.** The header file was synced after the audit log, so a share waited for two to four syncs. That outlasted the dispatch's lease of 5 s, and each repeated round waited again for its own header.

**Fix.** Unless the last write took under 10 ms, the two files are written and synced concurrently. A share still leaves only after both. The same load now keeps up at 2.5 s and 4 s per sync.

**Failed attempt.** The gateway extended the leases of blocked dispatches while such dispatches ended in signatures. At 2.5 to 7 s per sync that changed the rate no more than a rerun did, so it was dropped.

**Cost and limit.** One thread start per batch on a slow disk. At 5 s per sync the rate is about half of the load, and at 7 s about a tenth, where 0.2.0 signs 70 to 90%: it answered a repeated round without storing its header, which let an equivocator escape ([lost-headers.md](lost-headers.md)).

**Tests.** `concurrent_writes_overlap_and_report_either_error`. The limit was [removed later](syncs-that-outlast-the-lease.md).
