# Policy refusals opened a group's circuit

**Found by** two independent models' checks: of recorded histories, and of progress.

**Symptom.** With no fault, a batch in which most files failed `name_patterns` drained at one to three requests a second. Allowed files
were refused at their deadline although no member had seen them.

**Cause.** The leader counted a verified refusal as a failure of the group. Three opened the circuit, only signatures released suspended
requests, and the same failures satisfied the condition for `deadline_exceeded`.

**Fix.** A verified refusal records no failure. If its request was suspended, it releases two neighbors as probes. It does not close the
circuit, since f + 1 declines do not show that t members work. Declines that are too few or do not verify are still a failure. A cancelled
probe of a requester and format now passes its turn to the next waiting request.

**Test.** `policy_refusals_delay_no_other_request_of_their_group`, with and without an earlier outage.
