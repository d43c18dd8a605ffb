# Alerts and counters missed faults, and one alert invented one

Found by independent models' checks of the API, of upgrades and of the operator's tools.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A signer whose audit write hung declined every round, and raised no alert. | Only returned errors were counted, and `signer_ready` ignored the log. | `signer_ready` and the new `signer_audit_log_available` are evaluated at each scrape, since a hang causes no event. | `signer_with_a_hung_audit_log_reports_it` |
| `GatewayDown` could not fire until an upgrade was complete. | Followers of 0.1.0 send no report, so the leader checked no voter at all. | It exempts only those of 0.1.0 that have a link. | `only_the_voter_without_a_link_is_missing_during_an_upgrade` |
| The 503s of a missing leader or a full call budget, and batches that failed as a whole, were not counted. | The handler counted, and these precede it. | The outermost layer counts by status. An unread batch counts as one. | `waiting_calls_of_one_token_are_bounded_and_block_no_other_token` |
| Cancellations were not counted as refusals. | Only the dispatcher counted, and any gateway proposes a cancellation. | The leader counts one when it commits. | `cancellation_counts_as_a_refusal` |
| `NoLeader` was silent while all gateways were down. | The maximum of no series is empty. | It also fires if no gateway can be scraped. `absent()` would fire at every signing organization. | `alerts-test.yml` |
| One follower that was cut off raised `OldPendingRequest` for a signed request. | The rule took the maximum over all gateways. | The rule and the dashboard omit gateways that are not ready. Using only the leader's value could restart the rule's timer at each handover. | `alerts-test.yml` |
| An empty gateway that ran alone after an outage raised `CoordinatorBanned` for an old ban. | Only one rule omitted gateways that are not ready, and the count rose from its 0. | Every rule and panel that reads the cluster's gauges omits them. Comparing with the highest past count would hide a new ban after a restore had lost one. | `alerts-test.yml` |

Each test fails without its fix, except the second, which tests a new function. That fault needs the programs of 0.1.0, and was checked with them.

A gateway of 0.1.0 that hangs with open links is reported only once those time out.
