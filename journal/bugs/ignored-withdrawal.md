# A running signer ignored a withdrawn approval

**Found by** an independent model's check of blame and signers.

**Symptom.** After all members had withdrawn a requester with `manifest approve`, its requests were still signed.

**Cause.** The signer watched the approvals only while a term waited for approval. The watch also consumed a change whose reload
failed for another file.

**Fix.** The file is always watched, by inode, size and change time. If the full reload fails, the approvals alone are applied to the running
edition. A failed read is repeated every 5 s.

**Cost.** Two `stat` calls a second in each signer.

**Test.** `applies_a_withdrawal_without_a_signal_even_if_another_file_is_invalid`.
