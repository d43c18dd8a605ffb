# The independent check of 0.4.0

A model that had written none of the system checked `release` builds from 627b34f6 to 82379d44, as separate processes on one loaded machine. The data was in a tmpfs, so this says nothing about speed or fsync.
**It found one documented procedure that lost data, and no fault in the programs.**

## The find

`docs/history.md` said to change the object store by copying the objects first. The gateways archive into the old store until their restarts, and remove their own copies.
So 42 of 80 signed requests got 503 at every gateway afterwards, and backups failed. With a second copy after the last restart, none did. 9cd40f61 corrects the procedure, and its `gateway repair` step reports the missing segments.

## Reading

| change since f0b2448d | result |
| --- | --- |
| `MemberMask` and `Time` | Each changed expression outside the tests and the lab is equivalent, and the encodings are the same. The simulator's trace hash is equal before and after, for 1,500 new seeds, of which none failed. |
| A follower fetches entries before it takes a snapshot | It appends only what the leader has applied, and answers once that is durable. |
| The leader reports no signing delay while a large report arrives | It affects only the leader's placement. |

## Runs

**Procedures in a row.** A script chose at random among 35 procedures and outages of the manual, such as restores, whole and incremental editions, a new registry key, added, stolen and lost gateways, old and empty disks, and a re-signed catalogue.
The clusters had one to five gateways, an object store in a directory and 3-of-4 groups. Tokens and CI identities, some verified by the members, sent normal and backfill requests, while further nodes were killed, paused and cut off.
Three runs had a retention period of 40 s, and two delayed the links between gateways by up to 40 ms each way.

**Blame.** `history_check` ran twice with 10-of-15 groups, cheaters and an equivocating coordinator, on three and five gateways, without its changes of gateways.

| promise | procedures, 16 runs | blame, 2 runs | violations |
| --- | --- | --- | --- |
| (the load) | 929 procedures in 583 distinct pairs; 182 restores or accepted losses; 456 editions; 188,109 calls | 55 faults of gateways and links | |
| P1: signatures verify | 31,080 | 6,315 | 0 |
| P2, P7: an acknowledged request stays with one outcome, also in a later backup | 27,125 requests | 6,559 | 0 |
| A refusal has its cause; a revoked credential has no effect | 129 and 13,102 answers | checked | 0 |
| P3, P4, P6: only cheaters are blamed, with bundles that verify | | 138 exclusions, 2 bans | 0 |
| P5, P8, P10: no reused nonce, unauthorized share or missing audit record | | 144,040 envelopes | 0 |

A cheater spoiled four or five attempts of 19 requests, but at most one after its sixth accusation, which `docs/limits.md` allows. One was not excluded: its only invalid share went through the coordinator that was banned 4 s later.

**A lagging follower** fell more than 1 GiB behind, and again during its snapshot. In three rounds it needed no second snapshot, also when it or the leader was killed a second after the first. In two, the leader changed during the transfer, and it took a second one.
None of 7,368 acknowledged requests was read back wrong. One further round took no snapshot, so its script timed out.

The judge of the procedures detected 12 of 12 planted violations, and that of `history_check` 17 of 19. One of the others crashed it, and one had no listing to alter.

## Runs that ended early

Six runs of procedures stopped, and their records count up to that point. Three were mistakes of the script. In the others a command or the boot gate refused, and named the cause:

| case | remedy |
| --- | --- |
| A restore from a killed gateway's directory, whose last edition was only in its log. | Install the latest manifest. |
| A restore from a rolled-back directory, one of whose objects retention had deleted since. | `--accept-data-loss`; not tried. |
| One of two gateways lost its disk 0.3 s after an edition had dropped a dead learner, for which the boot gate then waited. | `declare-lost --accept-data-loss`, which opened both. |

A first run of `history_check` was discarded: it gave an old disk to a gateway that had been declared lost, which exits as documented.

## Not covered

Power loss and the upgrade from 0.3.0, which have their own checks. S3, TLS, proxies, policy hooks, full disks, clock jumps, overload, P9, the full topology, the Python client, and a thief who uses a stolen key.
