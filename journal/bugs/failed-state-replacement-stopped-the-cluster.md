# A gateway that could not replace its state stopped the cluster

**Found by** an independent check of [the fix that keeps the log](replaced-state-took-the-log-with-it.md), which caused it. No release has it.

**Symptom.** One of three gateways is down. Another waits for a segment that its peers have deleted, and still acknowledges entries, so the cluster signs. It restarts itself to install a snapshot that does not fit on its disk. Its gate stays at `waiting for free disk space`, and signing stops.

**Cause.** The gateway restarted without knowing whether the copy could succeed, and the gate repeated the copy for as long as a source existed. Giving up there would not have sufficed:

- The gate applies the entries that it copies, which blocks on the same segment.
- It fetches from the applied index, which the source may have purged, and then needs the snapshot after all.
- The segments of a failed copy stay, and had filled the disk down to the reserve, where the log takes no entry.

**Fix.** The running gateway downloads the snapshot [as a trial](../decisions/trial-download-before-a-state-replacement.md), and restarts only after that has succeeded. `/readyz` and the log name the cause of a failure. The gate tries each source once, and waits at most 30 s for any response. If all fail, it copies only the end of the log, applies nothing, and takes part. Neither download copies segments unless all fit.

**Cost.** The state without its segments is downloaded twice. The segments of a replacement need free space above the reserve: as much again, but at most 128 MiB. After a failure in the gate, the next restart waits for a minute.

**Tests.** `operations/outdated_state.rs` in `replication` has a full disk, a failing source, a failing sink and a source that hangs. `running_gateway_stays_a_voter_and_restarts_once_it_can_store_a_snapshot` has the processes. `gateway_replaces_its_state_if_its_peers_have_deleted_a_damaged_segment` already went through the restart of a gateway that is blocked in its gate, and now asserts that.
