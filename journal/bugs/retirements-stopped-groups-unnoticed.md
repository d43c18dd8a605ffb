# Retirements stopped a group, and every check passed

**Found by** an independent check.

**How it showed.** An edition retired two members of a 2-of-3 group. No command named the group, and the provider report said "stops no group".

**Cause.** The report skipped a group that was already below its threshold, and nothing else looked.

**Fix.** The summary that `manifest build`, `check`, `sign` and `export` print names each such group. The build does not fail, since retiring a compromised organization is urgent whatever it stops. The group's requests stay pending until their deadline, as when members are offline, because a retirement can be undone.

**Cost.** One pass over the groups for each command.

**Test.** `older_plan_or_edition_reinstates_no_signer_without_the_option`.
