# A connecting signer got all open cases at once

Found by an independent model's check of blame. A member of 2,000 groups connected and judged 1,500 cases in 3 s, twice the promised rate. The handler for a new link sent them directly, past the queue and its budget.

It now only makes those cases due, and they take their turns at 250 a second. The cost is that the last of 4,000 cases reaches such a member after 16 s.

Test: `signer_that_connects_gets_the_open_cases_at_250_per_second`.
