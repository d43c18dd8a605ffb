# The console misreported groups while gateways recovered

Found by an independent model's check of the console in a browser. Each test fails without its fix.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One poll showed all groups as healthy. | A missing report of the leader was read as a report without outages. | Spare members are `unknown`, unless exclusions and retirements alone stop the group. | `testMissingLeaderReport` |
| One poll showed all groups as unable to sign. | A gateway that led right after its start reported the signers that had not yet dialled it as offline. | In its first 5 s it reports only if every signer and a coordinator are connected. The API's `can_sign` is null meanwhile. | `restarted_gateways_report_no_outage_until_signers_could_reconnect` |
| The totals of a token for one group fell to 0. | They are counted from the gateway's start, and the page did not say so. | The status has `is_counted_from_start`, and the page labels the totals. | `testIdleFigures` |

By reading, the console also counted retired members as spare. It no longer does.

The cost: after a gateway's start, a real outage shows up to 5 s later.
