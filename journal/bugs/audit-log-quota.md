# A coordinator could fill a signer's disk

**Problem.** The signer counts the repeats of its last 4,096 statements, and logs any other. An authorization never expires, so a coordinator that cycles through 4,097 old ones adds 700 bytes for each round.
A full disk makes the signer decline every round, for all groups and coordinators (P9).

A replay cannot be told from an honest request for the same statement, as after a restore or with a new idempotency key.

| option | verdict |
| --- | --- |
| Remember every statement, or expire authorizations | Unbounded memory, or a new signed format that all signers must know. |
| A fixed rate for each coordinator | It slows an honest re-signing on an empty disk, and any rate that suits one fills a disk. |
| On a low disk, decline the coordinator that wrote most in the last hour | The first design. Two malicious ones take turns as the one that wrote most, at full speed. And some honest coordinator is always declined, even a sole one. |
| On a low disk, limit each to a fraction of the free space | A sole coordinator, or all under a balanced load, would be declined while there is room. |
| That limit, or twice the usage of the connected coordinator that wrote least, whichever is higher | Chosen. |

At 1 GiB, a 64th is 16 MiB, or 24,000 statements an hour. One malicious coordinator then needs 44 hours to halve the free space, and the alert fires after five minutes. These figures are computed.
The first design's failure is the test `two_coordinators_cannot_fill_a_low_disk_by_alternating`: each of the two gets 15 of 100 rounds.

`repeated` records count too. They were forgotten at first, and 4,096 of them each minute are 60 MB an hour.

**What remains.** The disk still fills down to the setting, and slowly beyond. While no honest coordinator is connected, nothing is limited. On a low disk, an honest coordinator that writes over its 64th beside an idle one is declined,
and then selects other members. A restart forgets the usage.

**Between real processes.** All three signers of a 2-of-3 group had 6 MB free. With two honest coordinators, 1,500 of 1,500 requests were signed, and no coordinator was declined. With one of them dropping its requests,
signing stopped after 192, and resumed 1.1 s after the disks had room. Ignoring idle coordinators would not help, since a malicious one would then request a single statement.
