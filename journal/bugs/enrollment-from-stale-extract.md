# A member enrolled from a partitioned gateway's old extract

**Found by** an independent check.

**How it showed.** The first gateway in `FROSTPROOF_URL` was partitioned. `manifest enroll --online` took its previous edition, skipped the new group and exited with 0.

**Cause.** The `Operator` extractor passed a read barrier only if the local manifest lacked the signer.

**Fix.** It always loads the committed edition, so each `/v1/signer` call sees it, and a signer's retirement too.

**Cost.** One read barrier for each setup call. Without a leader, no gateway serves an extract.

**Test.** `partitioned_gateway_serves_no_extract`.
