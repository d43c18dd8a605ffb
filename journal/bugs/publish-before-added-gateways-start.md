# Publishing failed when a cluster grew from one gateway

**Found by** an independent model's check of recovery.

**Symptom.** `manifest publish` retried until its timeout and exited with 1, although the edition was in force.

**Cause.** It waited for a majority of the new list, and the procedure starts added gateways afterwards.

**Fix.** A majority of the current voters suffices too. There is no cost.

**Two more cases**, from later models' checks. An edition that replaced half of the gateways failed in the same way, since leaving voters never receive it.
Now a majority of the voters that stay suffices. A gateway that an edition removed waited 10 s and answered 503, because the others dropped their links to it before they
reported the serial. They now keep those links for 10 s, even to a stolen key: such a link carries only serials, and editions with the registry's signature.

**Tests.** `publication_waits_for_voters_but_not_for_added_gateways` in `crates/api/src/routes/manifest.rs`, and `edition_is_published_through_*` in `crates/cli/tests/members.rs`.
