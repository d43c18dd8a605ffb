# An edition that got 400 took effect

**Found by** an independent model's check of disk faults.

**How it showed.** After one failed write or fsync at the publishing gateway, `manifest publish` got the final `manifest_refused`. The edition
took effect all the same, at once or at that gateway's next start, and its retirement of a group refused a pending request.

**Cause.** The API reported each error of a publication as a refusal, although an edition is stored in four files, one after the other.

**Fix.** Each error after the edition has passed its checks carries `InstallationFailure` and gets 503, whose outcome is unknown. So does a
publication at a gateway that is stopping. The command then repeats the call, at another gateway if it has one.
A rollback was not tried: it needs the disk that has just failed.

**Tests.** `failed_write_of_an_accepted_edition_is_no_refusal` and `edition_whose_signatures_cannot_be_saved_gets_no_final_answer`.
