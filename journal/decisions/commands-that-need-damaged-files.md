# Commands that need a damaged file

`Accept` must know whether its id is stored, and `PruneExpired` needs the tombstones of what it deletes. Both read a segment's index file. When every replica had lost one, a committed command stopped them all for good.

## Applying without the file

| option | why not |
| --- | --- |
| Decide from the term index alone | It holds 56 bits of an id, and a caller can find two keys that collide in 2^28 steps. A replica with the file and one without it would then diverge. |
| Keep the ids and tombstones in the tree | That is the storage of 0.3.0, whose growth the segments ended. |
| Delete a lost segment without its tombstones | A refused key could sign. It needs an operator's consent and a new command, and was not built. Retention waits at a segment of which no gateway and no backup has either file. |

So the proposer checks, and `apply` waits for what slips through.

## The proposer's check

Stopping retention at *known* damage is not enough: after a start, the first tick races the first listing of the files. So the timekeeper needs a positive result, `get_deletable_end_sequence`.
Reading the files in the timekeeper would put disk reads on the leader's one thread. A task verifies them two ticks ahead instead, so deletions are not delayed.
It reads whole files and not the block cache, which would hide a file that the followers need. It runs on followers too, which then find their own damage while the peers still have a copy.

## No timeout

The wait ended after 20 s, whatever the size of the file and the speed of the link. An exit helps nobody: the next start applies the same command, and the copy arrives through the running process.
A waiting gateway looks to its peers like one with a blocked disk, which the failover already handles. A guard ties the wait to the repair task, so that a shutdown and an offline restore fail at once.

## A value that the peers have deleted (K28)

Keeping deleted files until every gateway has applied the deletion would let a dead gateway suspend retention. Installing a snapshot in the running process needs the lock that the waiting `apply` holds.
Replacing the state under a running maintenance is dangerous: a pass that had read the old count of segments would take all of them for deleted. So the gateway writes a marker and restarts, and the start installs an empty state.
Only positive answers cause that, never silence. The first version took one peer's answer, and argued that this peer has all that the gateway has acknowledged. An independent check refuted that:
a gateway that waits in `apply` still appends, and the start discards a purged log with the state. With the third gateway down, 205 signed requests were left in one log, and the cluster stopped.
Now the peers that confirm the deletion must be a majority without this gateway (`value_of_one_peer_is_no_majority_without_the_replica_that_asks`). So one of two gateways never replaces its own state.
A further check showed that this is not enough: a peer that has the deletion can be cut off from the leader, and lack the later entries. So each of them must also report a log as recent as this gateway's (`peer_that_lacks_acknowledged_entries_is_no_part_of_a_majority`).
What remains are the entries that it acknowledges between that comparison and its restart, which is one sync.

The third bug in one mechanism ended it: no test of the peers can make a discard safe, since the gateway keeps acknowledging until it stops. Now nothing is discarded.

| option | verdict |
| --- | --- |
| Stop acknowledging, compare the logs, and then discard | It closes the window, but the gateway still cannot recover while the third one is down, and one of two never does. |
| Start with an empty state, and keep the purged log | The history and the membership of the purged entries are in the state. The gate could compare neither, and would report a rollback whenever this log is the highest. |
| Abort the waiting `apply`, and install in the running process | Raft would keep passing entries that the snapshot includes, and expect their responses. |
| Restart with the old state, and install a snapshot in the boot gate | Chosen. No `apply` runs there yet, and the log is aligned as after any snapshot. |

One peer's proof suffices again. The gate tries each member that repeats the proof, since the one with the highest log may wait for the same value. If none does, it goes on: after a restart of all, the peers may need its vote to apply the deletion again.

## A recent request without a peer (K18)

The log holds the value, but not whether its command took effect. The first idea was to try every logged value against the record's CRC-32. With 600,000 submissions in the log and 10,000 damaged records, about one wrong value would pass,
and a lost sector takes the checksum with it. So the order of the log selects the candidate: between the submissions of two intact neighbors lie those of the damaged requests. If their counts are equal, that is a proof.
Otherwise the checksum must confirm one of at most two candidates. A statement is proven by the hash in its header, and an outcome by being the only one after its submission, unless a tick can have refused the request for its job's expiry.

What remains needs a backup: a request that is older than the log, or an overwritten record beside a rejected submission or a second outcome. There the gateway cannot tell, and exits.

## Damage without any copy (K55, K56)

Both stay open. The lost bytes are the only record of which ids were stored and which were refused, so no rule can go on and also keep P7.

| option | why not |
| --- | --- |
| Retention passes a lost segment by itself | A key that was cancelled there could then be signed. And "no copy" is never final: a backup that is offline today can repair it tomorrow. |
| Retention passes it, and its ids stay blocked through the term index | That index is derived, and a gateway that joins later cannot build it without the files. The replicas would answer one submission differently. |
| A sole gateway skips a damaged recent request | Its id is in the damaged record, so a repeated key would get a second signature. The hashes of its segment could not be computed either. |

What could end both is an operator's explicit acceptance of that loss, as a new log command. It is not built.

## A gateway that has already diverged

A gateway of 0.4.0 that lost a run may have stored an id twice, and an upgrade does not undo that. Searching the own store for a repeated id would also stop a sole gateway, and every cluster that was restored from one.
Treating a `FinishAt` with an unexpected sequence as damage would let a diverged leader stop its healthy followers. So each start compares the newest header with the voters', and only a majority's other value stops the gateway.
A gateway whose extra request is the newest of all is found with the next request.
