# An edition retired a group and left out its successor

**Problem.** `manifest build --online` leaves out a new group that lacks a share, so that one member holds up no other group. The same edition retired the predecessor, and the publisher could not sign.

| option | result |
| --- | --- |
| A `replaces` field in the plan | Exact, but the plan that omits it has the bug. |
| Postpone the retirement too | A compromised group would go on signing after a successful build. |
| Guess the successor from its name or members | A successor often exists to change both. |
| Fail if any group is left out while another loses a service | Chosen. `--no-successors` states that the two are unrelated. |

A lost format or requester counts only if a group that is left out lists it, so the replacement of a gateway is never held up.
