# Signed headers between gateways

## Problem

With the manifest in the log, two things cannot wait for the log. A stolen leader does not commit its own revocation. A follower that missed an addition or a move refuses the only gateways that could send it the log.
Unsigned notices covered the second case for keys, and [not for addresses](../bugs/mistaken-addresses-stopped-the-cluster.md).

## Decision

Gateways pass the registry's signed header of an edition to each other, and replication verifies it through a trait.

| question | chosen | rejected |
| --- | --- | --- |
| Which header is sent | That of the committed list, and those that prove a theft. | The highest: a failed publication with a mistaken list would hide the committed one. |
| How a refused sender delivers it | Under a key that is derived from the incarnation, with one frame for each link and one verification at a time. | Accepting any key until its first frame, which opens the replication port to everyone. A request by the follower, which does not know the addresses. |
| What is stored | The stolen keys with their header, verified once. | Verifying at each start: replacing the registry's key would lift the revocations. |
| Unsigned reports | Kept, in memory. | Deleting them: peers of 0.3.0 and editions without a header would let a stolen leader keep a quorum with a replaced voter. |

A stolen leader can report the gateway that receives the publication as revoked. Its peers then close that gateway's links, so the proof travels under the derived key, and voids the report.
`header_at_one_follower_deposes_a_stolen_leader_that_has_reported_it` shows this.

**Cost.** A mistaken `stolen` cannot be undone, so that gateway needs a new key.
