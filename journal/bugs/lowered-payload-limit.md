# A lower payload limit hid cheaters

Found by an independent model's check of blame. After an edition lowered a group's `max_payload_bytes`, invalid shares for a larger pending request opened no case, and the honest
coordinator was charged for a false report. A case that was already open failed its judgement at the next leader, stayed open, and blocked every later case of that member and coordinator.

The judge compared the message with the current edition's limit, while dispatch and the signers apply none to an accepted request.

Removing the comparison would let a coordinator and one member invent a bundle that signers of 0.1.0 cannot receive. So a larger message is now admitted if the round's request is stored,
in that group, with a statement of that size. A stored case has passed this test once, and does not take it again. The cost is one read of the store for such a report, on the judge's thread.

Tests: `share_for_a_request_that_predates_a_lower_payload_limit_excludes_its_sender` and `next_leader_decides_a_case_that_predates_a_lower_payload_limit`.
