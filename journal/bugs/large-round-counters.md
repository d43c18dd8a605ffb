# A round counter that JSON tools change

The journal noted that a bundle with a counter above 2^53 stops verifying once a tool has passed it through a float. An honest coordinator counts from 0, but a colluding one could choose such a counter for a cheater's
only bundle. A test of the state machine confirmed that the leader opened that case.

The leader now rejects the report, so the cheater's next invalid share under another coordinator yields a bundle that survives such tools. The format and both checkers are unchanged, since published bundles must stay valid.

A ban's bundle had the same flaw. Signers now decline a round with such a counter and keep no header of it, so no equivocation in which an honest member signs has one.

The leader still bans on such a proof. It can come from signers of 0.2.0, which do sign those rounds, or from a coordinator or its accomplice that wants that ban. That bundle verifies as it is served, exported or downloaded.

| way to close the rest | verdict |
| --- | --- |
| The leader ignores such a proof | A coordinator could equivocate freely among signers of 0.2.0. It becomes possible once no supported release signs those rounds. |
| Write a large counter as a string | The checkers of 0.2.0, which prove that bundle today, would call it unreadable. |
| Checkers try each counter that rounds to the number | Up to 2,048 signature checks on a number that the specification forbids, and no help to a checker that is already published. |

Tests: `round_counter_that_a_json_number_may_not_hold_opens_no_case`, `declines_round_counter_that_a_json_number_may_not_hold`, and for the rest
`known_issue_ban_bundle_has_a_round_counter_that_a_json_number_may_not_hold`.
