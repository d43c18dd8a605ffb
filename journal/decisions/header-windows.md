# The leader's header windows at 20,000 signatures a second

**Problem.** The leader kept 8,192 reports of each signer and 400,000 rounds. At 20,000 signatures a second that is 0.6 s of a signer in every group, and 20 s of all rounds, against 8 s and 180 s at 900.

| option | verdict |
| --- | --- |
| Drop a round once all its members have reported it | A header does not name its group, and members of 0.3.0 sign outside a round's binding. |
| Keep a fingerprint of old rounds, and fetch the header on a conflict | About 70 MB, but a new message, and only as long as the holder's own window. |
| Keep whole headers, in less space, under limits that are 24 and 10 times higher | Chosen. |

A round takes about 230 bytes by calculation, down from 300, so a full log takes 900 MB. It grows only with the rate: the limits on old reports are unchanged. One flooding signer can hold 200,000 rounds, and twenty the whole log.
The table has 64 shards, so that doubling one stalls the leader only briefly. Neither the memory nor the stalls were measured at that rate.
