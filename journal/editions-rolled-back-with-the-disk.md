# The list of gateways rolled back with `data_dir`

**Found by** an independent model's check of recovery.

**Symptom.** In a cluster that had grown from one gateway, that gateway's old disk led alone beside the real leader, and lost what it
acknowledged. An emptied gateway whose first peers had been re-keyed waited for them forever.

**Cause.** The boot gate asks the gateways of the manifest, and delivered editions were stored only in `data_dir`.

**Fix.** An edition that changes the gateways also replaces the `manifest` file, before it takes effect. A single gateway that cannot
write that file, or keeps it inside `data_dir`, refuses an edition that adds peers until it is installed by hand. A gateway with peers
only logs the failure: with an old list it waits and never leads alone, and a revocation must not be blocked. A start repairs the file too.

**Rejected.** Waiting at the start for unknown peers to dial, which fails in a partition. A second file beside the key, which would
override the manifest of a cluster that is created anew.

**What remains.** If the whole machine, with its `manifest`, returns to the time when it was the only gateway, nothing on it can tell. The same holds
for a cluster that grew under 0.2.0 with a read-only file, until the operator follows the logged error.

**Cost.** A gateway writes its `manifest` file, and reads it once more at each start.

**Tests.** `added_gateways_survive_the_loss_of_the_data_directory` and `single_gateway_refuses_peers_that_a_rollback_would_remove` in `crates/gateway/src/driver/editions.rs`.
