# A hung gateway delayed an edition that was installed by hand

**Found by** an independent check.

**How it showed.** With one follower stopped by SIGSTOP, an edition in the files of the other two was not committed for a minute, and the group that it retired kept signing.

**Cause.** The proposer waited for each voter with a delivery link, and a silent link stays open until its idle timeout.

**Fix.** It does not wait for a gateway that the leader lists as offline. A majority must still have the file.

**Cost.** Like one that was down, that gateway needs the file before it is ready again.

**Test.** `offline_gateway_with_an_open_link_blocks_no_installed_edition`.
