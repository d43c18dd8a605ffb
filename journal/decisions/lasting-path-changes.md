# Timeouts after a path has become longer for good

**Problem.** Since [a late pong is no sample](degraded-regions.md), only the shares of single requests moved a member's timeout. A coordinator that is idle, or that is left to backfill, has none.
An independent check found that its timeouts for shares, commitments and pings then stayed those of the old path.

**Method.** The coordinator's model with 15 members at 20 ms. The round trip rises, two idle minutes pass, and twelve batches of 300 follow, 2 s apart. The table has the first and the last batch of a release; backfill is alike.

| round trip | | attempts per request | time of the batch, in ms |
| --- | --- | --- | --- |
| 260 ms for all | late pongs as samples | 1.00, 1.00 | 552, 311 |
| | late pongs ignored | 1.72, 1.00 | 918, 818 |
| | now | 1.00, 1.00 | 553, 311 |
| 260 ms for seven | late pongs as samples | 1.00, 1.00 | 549, 295 |
| | late pongs ignored | 2.33, 1.14 | 867, 295 |
| | now | 1.00, 1.00 | 549, 295 |

**Decision.** From the second late pong in a row, the member's own timeouts grow by what that pong exceeds its median. The pongs stay out of the estimators, so other members' timeouts do not grow, and one punctual pong ends it.
The first late pong does not count, since a pause of any length causes one. The limit for members that pose as distant still applies. This was measured in the model only.
