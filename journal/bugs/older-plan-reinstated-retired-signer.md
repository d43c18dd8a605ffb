# An older plan brought a retired signer back

**Found by** an independent check.

**How it showed.** After a signer's retirement, an edition from a plan without `retired = true` let it sign again. No command named it.

**Cause.** The build took `retired` from the plan alone, and printed only counts.

**Fix.** `Transition` compares two editions. The build refuses an undone retirement of a signer, coordinator, requester or group, or a removed mark of a stolen key, unless `--reinstate` names it. That was not enough, since an older `--previous` hides the retirement from the build. So the gateway applies the same rule against the committed edition, and `manifest publish` has the option too. The commands name whom an edition adds, retires and reinstates.

The rule is not in `check_manifest_update`: a node must load what 0.4.0 has committed, and may skip editions. An edition that is installed by hand has no channel for the option, so only its build is checked.

**Cost.** A deliberate reinstatement needs the option twice. The comparison reads the nodes, the requesters and the changed groups.

**Tests.** `older_plan_or_edition_reinstates_no_signer_without_the_option`, and `crates/provision/tests/provision/transitions.rs`.
An earlier check revives a retired group that a member has declined, which now needs the option. It is ported as `declined_group_stays_unenrolled_through_its_retirement_and_reinstatement`.
