# The clients gave up early in an outage

**Found by** an independent check of the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 25 s without a coordinator ended over 80% of 200,000 lines of `sign --from` as `timed_out`, with a timeout of 600 s. | A block yields to later lines if its groups cannot sign, and without a coordinator no group can. | Neither client passes a block while the status has no coordinator. | `endless_sequence_discards_no_request_while_no_coordinator_runs`, `test_iterator_passes_a_group_that_cannot_sign_only_if_later_requests_wait` |
| Without a pinned key, `sign` and the programs for git and rpm failed after 15 s without a gateway. | The key's look-up had the timeout of other look-ups. | It has the signing timeout, as in a batch. | `key_lookup_of_a_signing_command_outlasts_an_outage` |
| When the CI provider refused a renewal, `sign --from` failed each further line and named none to resume at. Python dropped an acknowledged request's id. | Both knew only a gateway's rejection of the token. | Both treat the refusal alike. | `refused_token_request_stops_a_list_and_names_its_line`, `test_refused_id_token_keeps_the_id_of_an_acknowledged_request` |

**Cost.** A mistyped URL now fails after the signing timeout, as it does with a pinned key.

**Left.** A list whose only group lacks members still ends line by line, since the client cannot know the groups of the lines that it has not read.
