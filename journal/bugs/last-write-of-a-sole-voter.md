# Damage to a sole voter's last write

**Problem.** Recovery tells damage from an incomplete write by a valid frame of a later write. The last write has none. With peers the boot gate copies it again, but a single
gateway dropped it and answered 404 for an acknowledged request. An independent model showed that with one flipped bit.

| option | result |
| --- | --- |
| Refuse every invalid last write. | Each power loss would need a restore. |
| Sync a second, empty record after each write. | It mostly shares a sector with the first, so a lost or zeroed sector takes both, and looks like an incomplete write again. |
| **Sync the end offset of the write into the segment's header page.** | Another sector, no new record type, and 0.3.0 ignores it. A torn update fails its checksum, and concerns only a write that was not acknowledged. |

It costs a sole voter a second fdatasync for each group of records. Clusters of several voters pay nothing.

The log decides this for each write from its last membership, and not from a flag that a task sets later: a voter is alone from the moment at which that entry is appended.
