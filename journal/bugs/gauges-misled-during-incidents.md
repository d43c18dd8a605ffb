# Three gauges misled during an incident

**Found by** an independent check; they were the known issues K51, K52 and K53.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A gateway failed `/readyz` while `frostproof_gateway_ready` was 1. | The two `/readyz` paths, the status and the gauge each had their own formula, and only one knew of an awaited repair. | All call `find_unreadiness`. | `gateway_that_cannot_verify_the_edition_exports_that_it_is_not_ready` |
| A signer that had enrolled without `--publishers` declined every CI job, and reported nothing to approve. | The manifest does not mark a publisher's key, and released nodes reject a new field. | The gauge counts a group once a gateway has sent a job's token for one of its plain keys. `enroll` and `approve` name the plain keys, and the guide's recovery names the option. | `signer_that_lacks_a_publishers_rule_reports_its_group_until_it_is_approved` |
| The alerts on spare members named no group if the missing members had not enrolled. | The names came from a mask without those members, and the count from one with them. | One mask, which is also computed again after an enrollment. | `weakest_groups_name_members_that_have_not_enrolled` |

**Cost.** A lying gateway can raise a signer's gauge until it restarts. The gauge of readiness now stays 1 during a leadership transfer, as `/readyz` does.
