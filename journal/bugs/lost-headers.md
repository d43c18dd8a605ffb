# An equivocator escaped when a holder crashed or paused

The journal suspected it, and an independent model reproduced it in a 2-of-3 group. The only holder of one header was killed within a second of its share, or paused for 190 s, and the coordinator was never banned.
A signer kept headers only in memory, and the leader forgot the other header after 180 s although it had room.

| option for the crash | verdict |
| --- | --- |
| Report each header before its share leaves | Ten messages to the leader per attempt, and the header is still lost without a leader or on a half-open link. |
| Add the header to the audit record | Changes a published format, and a repeated statement has no record. |
| A file of its own, synced with the audit batch | Chosen. Each coordinator has a ring of 2,048 records in it. |

A restarted signer reports the stored headers as a resend, and answers cases from them. The leader now applies its age limit only while it holds 200,000 rounds or more.

Cost, not measured: a second `fdatasync` per batch, and one for a repeated statement, which needed none. The leader's log settles at about 55 MB under a light load. Memory is still bounded, so a pause that outlasts 8,192 of the
other holder's rounds, or 180 s under a heavy load, can hide an equivocation. So can the loss of the only holder's disk.

Tests: `reports_its_headers_after_sigkill_at_the_reply` and `header_of_a_member_that_was_paused_for_an_hour_still_bans_its_coordinator`. The history checker's P6 no longer excuses a holder that crashed.
