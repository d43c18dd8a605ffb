# A signer's start grew with its history

**Found by** an independent check, which saw a restarted signer verify every bundle. A trace of a start's system calls showed the fsyncs.

**Symptom.** A restarted signer offered no commitment until it had fetched and verified the bundle of each exclusion in its groups. It also fsynced each file of its data directory in turn: bundles, job proofs and audit segments.

**Cause.** The signer kept the bundles, but not its verdicts. The sync of the directory was written for a few files.

**Fix.** An empty file beside each verified bundle has the group and the excluded member in its name. A start applies those from the listing of the directory. A directory of over 64 entries gets one `syncfs`.

| option | verdict |
| --- | --- |
| Verify the stored bundles in place of fetched ones | It saves the transfer, and not the share verification. |
| One index file | It needs checksums, recovery from a torn append, and compaction. |
| **A marker's name** | It is atomic, needs no fsync, and earlier releases ignore it. A marker without its bundle or its group is ignored, and a lost one costs one fetch. |
| Always `syncfs` | It waits for other programs' writes, which a signer with ten files need not. |

Bans and the signer's own exclusions are still fetched, since each process needs those proofs.

**What remains.** A start still lists each file and evicts its pages, with a few system calls and no write. It parses the audit log's last segment, of at most 16 MiB. The leader's listing has every evidence id of the signer's groups.

**Cost.** One more inode for each exclusion. The first start after the upgrade still verifies all bundles.

**Tests.** `restarted_signer_applies_the_exclusions_of_other_members_without_their_bundles`, `restarted_signer_declines_an_excluded_member_without_verifying_its_bundle`, `next_process_finds_the_verified_exclusions` and `lock_syncs_no_single_file_of_a_large_directory`.
