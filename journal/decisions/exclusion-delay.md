# The time from an invalid share to its exclusion

The limit in the wave is a p99 of three round trips, 240 ms. A run has about 30 exclusions, so that is its maximum, which was 269 to 286 ms in five runs. The lab's records give:

| step | ms after the share |
| --- | --- |
| The coordinator has all shares of the attempt, and has found the culprit | 84 to 89 |
| The first member has checked the case | 88 to 96 |
| The distant members' answers have arrived, and the exclusion is committed | about 174 |
| The same if one member is paused, so that P6's 100 ms run out | about 270 |

With 1% of the signers paused, one case in eight takes the last row. Its floor is two round trips plus 100 ms. For a distant cheater the lab overstates that by
half a round trip, because it delays only what signers write.

Those 100 ms later became 4 s, and apply only to [a member that was selected for the round](bound-rounds.md#why-a-silent-selected-member-still-costs-4-s).

## Checking near shares early

`experiments/early-share-check` checks the sum of the near members' shares while the distant ones are in flight. In one run, the median for near cheaters fell from 175 to 95 ms, and
that for distant ones stayed at 176. It needs one equation per request, 900 a second in the wave, where the limit with one cheater is 300. Rejected.

## Many cheaters

One run of `many-cheaters --duration-s 10` on 24 CPUs of a busy host had a p99 of 1,048 ms, against a limit of 1,000. The slowest shares took 420 to 490 ms to be found, and
as long again to become cases. Cases left at about 120 a second, half of their budget, so the judgements are the likely limit. Their budget was not raised, since it bounds what false accusers cost.

## The cheater that was never excluded

In several zone-loss waves the delay was infinite for one cheater. A run with all records showed why. A coordinator started a retry 68 ms into its partition, and TCP delivered that package after the return, 15.4 s later.
The cheater answered it, and had no other round in that group during the run. The coordinator keeps an attempt for 10 s beyond its timeouts, so it no longer had the package that a check needs.

Such a share harms no request, and a cheater gains no more than by withholding it. Keeping attempts longer only moves the bound, so the product is unchanged. The lab now skips and counts the shares
around a coordinator's pause or cut, as it did around its death. The earlier runs kept no such records, so the same cause is assumed for them.
