# Real power loss after the segments

## Questions

Written before the machines were started. SIGKILL keeps unsynced writes, and the last real power loss was under 0.2.0. Since then the store has
[segments](segments.md), and the signer has [one sync per share and compressed audit segments](audit-headers-and-archives.md).

1. Does the unchanged schedule of `scripts/fault_check` pass on idle, separate machines that really lose power? Its [last rehearsal](independent-check.md#a-rehearsal-with-batches-regions-and-history-segments)
   had 39% late requests and one changed bundle id. The schedule needs 14 machines.
2. Under a backfill, while history segments and compressed audit segments are being written, does a power loss lose a result (P2, P7) or an audit record (P10)?
3. Does a power loss during the upgrade from 0.3.0, while its requests move into segments, lose any?
4. Since the machines are up: what do 1% of real packet loss and 10 ms of jitter on the distant members' links cost?
