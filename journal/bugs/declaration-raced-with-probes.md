# Declaring a former name lost on a peer stopped the re-keyed gateway

**Found by** an independent model's check of [an earlier fix](lost-disk-under-new-key.md).

**Cause.** Probes spread the fence before the re-keyed gateway had recorded its new key.

**Fix.** A first round without fences records every remaining disk's key. It costs one round trip per peer.

**Test.** `rekeyed_replica_keeps_its_disk_when_a_peer_declares_its_former_key_lost`.
