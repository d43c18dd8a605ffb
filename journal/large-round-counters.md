# A round counter that JSON tools change

The journal noted that a bundle with a counter above 2^53 stops verifying once a tool has passed it through a float. An honest coordinator counts from 0, but a colluding one could choose such a counter for a cheater's
only bundle. A test of the state machine confirmed that the leader opened that case.

The leader now rejects the report, so the cheater's next invalid share under another coordinator yields a bundle that survives such tools. The format and both checkers are unchanged, since published bundles must stay valid.
A proof of equivocation with such a counter still bans: rejecting it would let a coordinator equivocate freely. That bundle verifies as it is served, exported or downloaded.

Test: `round_counter_that_a_json_number_may_not_hold_opens_no_case`.
